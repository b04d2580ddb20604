"""Throwaway: runs bench, and folds each thread's work over the waves. Each is start-end/busy in ms."""
import collections,os,re,shutil,statistics as st,struct,subprocess,sys,tempfile,time,pickle
D=tempfile.mkdtemp(dir='/dev/shm');N={};out=[];t0=0
p=subprocess.Popen(['./kestrel','bench','--check-later',*sys.argv[1:]],stderr=subprocess.STDOUT,stdout=subprocess.PIPE,text=True,env=dict(os.environ,KSPAN=D))
F=[]
def watch():
    import glob
    time.sleep(13.5)
    C={f:[t for t in glob.glob(f'/proc/{f}/task/*') if 'Compiler' in open(t+'/comm').read()] for f in list(N) if os.path.exists(f'/proc/{f}/stat')}
    def ran(t):
        try:return int(open(t+'/schedstat').read().split()[0])/1e6
        except OSError:return 0
    for _ in range(55):
        F.append((time.monotonic(),{N[f]:(int(open(f'/proc/{f}/stat').read().split()[9]),sum(map(ran,C[f]))) for f in C}));time.sleep(.08)
for l in p.stdout:
    if l.startswith('sending') and not t0:t0=time.monotonic_ns();__import__('threading').Thread(target=watch).start()
    for f in os.listdir(D):
        try:a=open(f'/proc/{f}/cmdline').read().split('\0');N.setdefault(f,'b' if 'bench' in a else a[-2][0]+a[-2][-1])
        except (OSError,IndexError):pass
    if re.search(r'^(violations|result |send.lag|kestrel:)',l):out.append(' '.join(l.split())[:60].replace(',',''))
    if os.environ.get('ALL'):print(l,end='')
E=[]
for f in os.listdir(D):
    for t,d,n,k,c,sh,stamp in struct.iter_unpack('>qiiccxxiq',open(f'{D}/{f}','rb').read()):
        if not t:break
        if t>t0+10e9 and N.get(f,'s')[0]!='s':E.append((t/1e6,d/1e6,n,k.decode(),N[f],c.decode(),sh,stamp))
shutil.rmtree(D);E.sort()
if os.environ.get('KEEP'):pickle.dump(E,open(os.environ['KEEP'],'wb'))
exec(open(os.path.dirname(__file__)+'/fold.py').read())
print(*out,sep='; ')
