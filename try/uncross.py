"""Throwaway: processor time by thread during one uncross. PROF=folder also profiles every process."""
import collections,glob,os,re,subprocess,sys,time
p=subprocess.Popen(['./kestrel','bench','--workload','auction','--breaker','--accounts','200000','--check-later',*sys.argv[1:]],stderr=subprocess.STDOUT,stdout=subprocess.PIPE,text=True,env=dict(os.environ,KMARK='1'))
PROF=os.environ.get('PROF')
def procs():
    P={'be':p.pid}
    for f in glob.glob(D+'/run/*.out')+glob.glob(D+'/run/*.log'):
        m=re.findall(r'starts as pid (\d+)',open(f).read())
        n=os.path.basename(f).split('.')[0]
        if m:P[n[:2]+n[-1]]=m[-1]
    return P
def cpu(P):
    d={}
    for n,pid in P.items():
        for t in glob.glob(f'/proc/{pid}/task/*'):
            try:d[n,open(t+'/comm').read().strip(),t]=[int(x)/1e6 for x in open(t+'/schedstat').read().split()[:2]]
            except OSError:pass
    return d
def prof(P,what):
    for q in [subprocess.Popen(['/usr/lib/jvm/temurin-25-jdk-amd64/bin/jcmd',str(pid),'JVMTI.agent_load',os.environ['AP'],'"'+what.replace('N',PROF+'/'+n)+'"'],stdout=subprocess.DEVNULL) for n,pid in P.items()]:q.wait()
out=[]
for l in p.stdout:
    if m:=re.search(r'processes in (\S+)',l):D=m[1]
    if 'MARK ready' in l:
        P=procs()
        if PROF:prof(P,'start,event=itimer,interval=1ms,threads,collapsed,file=N')
    if 'MARK start' in l:a=cpu(P);t0=time.time()
    if 'MARK end' in l:
        T=time.time()-t0;b=cpu(P)
        if PROF:prof(P,'stop,threads,collapsed,file=N')
        c=collections.Counter();w=collections.Counter()
        for k,v in b.items():
            n=k[0]+'/'+re.sub(r'[-# ]?\d*$| Comp.*','',k[1])[:4];o=a.get(k,[0,0]);c[n]+=v[0]-o[0];w[n]+=v[1]-o[1]
        print('in %d ms:'%(T*1e3),*['%s %d%s'%(n,v,'+%d'%w[n] if w[n]>v/5 else '') for n,v in c.most_common(int(os.environ.get('TOP',24)))],flush=True)
    if re.search(r'^(uncross_ms|\w*_wait_ms|violations|refused|result |kestrel:)',l):out.append(' '.join(l.split())[:70])
print(*out,sep='; ')
