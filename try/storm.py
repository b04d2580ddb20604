"""Throwaway: the timeline and processor time of one replay storm. Arguments go to chaos."""
import collections,datetime,glob,os,re,subprocess,sys,time,statistics as st
p=subprocess.Popen(['./kestrel','chaos','replay-storm','--warmup','2','--check-later',*sys.argv[1:]],stderr=subprocess.PIPE,stdout=subprocess.DEVNULL,text=True)
def cpu(pid,i=0):
    d=collections.Counter()
    for t in glob.glob(f'/proc/{pid}/task/*'):
        try:d[re.sub(r'[-# ]?\d*$| Comp.*','',open(t+'/comm').read().strip())]+=int(open(t+'/schedstat').read().split()[i])/1e9
        except OSError:pass
    return d
top=lambda d,n:' '.join(f'{k[:4]} {v:.1f}' for k,v in d.most_common(n))
idle=lambda:sum(map(int,open('/proc/stat').readline().split()[4:6]))
main=lambda pid:next([int(x)/1e9 for x in open(t+'/schedstat').read().split()[:2]] for t in sorted(glob.glob(f'/proc/{pid}/task/*'),key=lambda t:int(t.split('/')[-1]))[1:])
try:
    for l in p.stderr:
        if m:=re.search(r'processes in (\S+)',l):D=m[1]
        if 'fault: killed' in l:break
    else:sys.exit(l)
    t0=time.time()
    F=glob.glob(D+'/run/matching-*.out')
    pid=lambda f:re.findall(r'starts as pid (\d+)',open(f).read())[-1]
    U=sorted(glob.glob(D+'/run/funds-*.out'));O=[pid(f) for f in U]+[p.pid]
    c0=[sum(cpu(x).values()) for x in O];m0=[main(x) for x in O[:3]];I=[idle()]
    for k in range(1,11):
        time.sleep(max(0,t0+k/2-time.time()));I.append(idle())
        if k==8:C={f:cpu(pid(f)) for f in F};c1=[sum(cpu(x).values()) for x in O];m1=[main(x) for x in O[:3]]
    time.sleep(3)
    lines=lambda f:[(t,l) for t,l in((datetime.datetime.fromisoformat(l[:23]+'+00:00').timestamp()-t0,l) for l in open(f) if re.match(r'20\d\d-.{18}Z',l)) if t>0]
    R=[]
    for f in F:
        L=lines(f);at=lambda w:max([t for t,l in L if w in l],default=-1)
        R.append((at('is live'),at('starts as'),at('loaded its'),sum(int(x) for t,l in L for x in re.findall(r'replayed (\d+)',l))/1e6,f,any('shard-0 l' in l for t,l in L)))
    R.sort();f3=lambda r:'start %.1f load %.1f live %.1f MB %.1f'%(r[1],r[2],r[0],r[3])
    print('median',f3([st.median(r[i] for r in R) for i in range(4)]),'last',*('%.1f'%r[0] for r in R[-5:]))
    for r in R:
        if r[5]:print('deep',f3(r),top(C[r[4]],3))
    A=sum(C.values(),collections.Counter());print('cpu4s %.0f:'%sum(A.values()),top(A,4),'| funds,bench',*('%.1f'%(b-a) for a,b in zip(c0,c1)))
    print('idle cores',*('%.0f'%((b-a)/50) for a,b in zip(I,I[1:])))
    for f,a,b in zip(U,m0,m1):
        X=[(t,*map(int,l.split()[-3:])) for t,l in lines(f) if 'REPLAY' in l]
        if X:print('loop %.1f queued %.1f;'%(b[0]-a[0],b[1]-a[1]),'%.1f-%.1f s'%(X[0][0],X[-1][0]),'pieces %d entries %dk ms %d'%(sum(x[1] for x in X),sum(x[2] for x in X)/1000,sum(x[3] for x in X)),*(x[3] for x in X[:14]))
finally:
    p.terminate();p.wait()
