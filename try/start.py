"""Throwaway: processor time of one crowded matching process's restart. Arguments: ROUNDS, then one string of JVM options for each variant."""
import collections,glob,os,re,shutil,subprocess as sp,sys,time,statistics as st,tempfile
os.environ['KESTREL_NO_WARM_UP']='1'
T=tempfile.mkdtemp(dir='/tmp/l1s4');D=T+'/k';K=lambda *a:sp.run(['./kestrel',*a,'--dir',D],stdout=sp.DEVNULL,stderr=sp.DEVNULL)
lib=sp.check_output(['./kestrel','lib'],text=True).strip();top=os.path.dirname(lib)
J='/usr/lib/jvm/temurin-25-jdk-amd64/bin/java'
sp.run(['./kestrel','init','--dir',T+'/v','--test','--layout','venue'],stdout=sp.DEVNULL)
K('init','--test','--shards','2','--matching','2','--gateways','1','--set','own_cores=0','--set','replace_twin_ms=3600000','--set','backup_interval_ms=0','--set','failure_timeout_ms=2000')
def cpu(pid):
    d=collections.Counter()
    for t in glob.glob(f'/proc/{pid}/task/*'):
        try:d[re.sub(r'[-# ]?\d*$| Comp.*','',open(t+'/comm').read().strip())]+=int(open(t+'/schedstat').read().split()[0])/1e6
        except OSError:pass
    return d
try:
    K('up');B=lambda s:K('bench','--rate','20000','--accounts','2000','--warmup','0','--seconds',s,'--check-later')
    B('3');pid=int(re.findall(r'as pid (\d+)',open(D+'/run/matching-1.out').read())[-1]);os.kill(pid,9);time.sleep(.5)
    shutil.copytree(D+'/data/matching-1',T+'/saved')
    V=sys.argv[2:];R={v:[] for v in V}
    for _ in range(int(sys.argv[1])):
      for v in V:
        shutil.rmtree(D+'/data/matching-1');shutil.copytree(T+'/saved',D+'/data/matching-1')
        o=open(T+'/o','w');p=sp.Popen([J,f'-XX:AOTCache={top}/cache.light','-Dkestrel.cache='+top+'/cache','@'+T+'/v/jvm/matching-1.options',*v.split(),'--enable-native-access=ALL-UNNAMED','--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED','-Djdk.util.jar.version=21','-cp',lib+'/*','kestrel.cli.Main','node','--dir',D,'matching-1'],stdout=o,stderr=o)
        end=time.time()+15
        while open(T+'/o').read().count('is live')<2 and p.poll() is None and time.time()<end:time.sleep(.01)
        c=cpu(p.pid);time.sleep(.7);c['later']=sum(cpu(p.pid).values())-sum(c.values());p.kill();p.wait();R[v].append(c)
        if time.time()>end or not c['java']:print(v,open(T+'/o').read()[-600:])
    print(*re.findall(r'replayed \d+',open(T+'/o').read()))
    for v in V:print('%.0f'%st.median(sum(c.values())-c['later'] for c in R[v]),*('%s %.0f'%(k,st.median(c[k] for c in R[v])) for k in('java','C1','C2','loader','later')),'|',v)
finally:
    K('down');shutil.rmtree(T)
