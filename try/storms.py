"""Throwaway: several storms in one cluster, each with its own FIRST/GAP_MS from $TRY."""
import subprocess,sys
p=subprocess.Popen(['./kestrel','chaos','replay-storm','--warmup','2',*sys.argv[1:]],stderr=subprocess.PIPE,stdout=subprocess.DEVNULL,text=True)
try:
    for l in p.stderr:
        if l.startswith('STORM'):print(l[6:],end='',flush=True)
        if l.startswith('DONE'):break
    else:print(l[:200])
finally:p.terminate();p.wait()
