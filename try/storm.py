"""Throwaway: the timeline and processor time of one replay storm. Arguments go to chaos."""
import collections,datetime,glob,os,re,subprocess,sys,time,statistics as st
p=subprocess.Popen(['./kestrel','chaos','replay-storm','--accounts','200000','--warmup','2','--check-later',*sys.argv[1:]],stderr=subprocess.PIPE,stdout=subprocess.DEVNULL,text=True)
def cpu(pid,i=0):
    d=collections.Counter()
    for t in glob.glob(f'/proc/{pid}/task/*'):
        try:d[re.sub(r'[-# ]?\d*$| Comp.*','',open(t+'/comm').read().strip())]+=int(open(t+'/schedstat').read().split()[i])/1e9
        except OSError:pass
    return d
top=lambda d,n:' '.join(f'{k[:7]} {v:.1f}' for k,v in d.most_common(n))
try:
    for l in p.stderr:
        if m:=re.search(r'processes in (\S+)',l):D=m[1]
        if 'fault: killed' in l:break
    else:sys.exit(l)
    t0=time.time()
    F=glob.glob(D+'/run/matching-*.out')+glob.glob(D+'/run/matching-*.log')
    pid=lambda f:re.findall(r'starts as pid (\d+)',open(f).read())[-1]
    O=[pid(f) for f in glob.glob(D+'/run/funds-*') if f.endswith(('.out','.log'))]+[p.pid]
    c0=[sum(cpu(x).values()) for x in O]
    time.sleep(3);W={f:cpu(pid(f),1) for f in F};time.sleep(1);C={f:cpu(pid(f)) for f in F};c1=[sum(cpu(x).values()) for x in O];time.sleep(4)
    R=[]
    for f in F:
        L=[(datetime.datetime.fromisoformat(l[:23]+'+00:00').timestamp()-t0,l) for l in open(f) if re.match(r'20\d\d-.{18}Z',l)]
        at=lambda w:max([t for t,l in L if t>0 and w in l],default=-1)
        R.append((at('is live'),at('starts as'),at('loaded its'),sum(int(x) for t,l in L if t>0 for x in re.findall(r'replayed (\d+)',l))/1e6,f))
    R.sort();f3=lambda r:'start %.1f load %.1f live %.1f MB %.1f'%(r[1],r[2],r[0],r[3])
    print('median',f3([st.median(r[i] for r in R) for i in range(4)]),'lives',*('%.1f'%r[0] for r in R[-6:]))
    for r in R[-2:]:print(f3(r),top(C[r[4]],4),"| queued in 3s",top(W[r[4]],3))
    A=sum(C.values(),collections.Counter());print('cpu 4s %.0f:'%sum(A.values()),top(A,8),'| funds,bench',*('%.1f'%(b-a) for a,b in zip(c0,c1)))
finally:
    p.terminate();p.wait()
