"""Throwaway: runs bench, and prints the cores that each kind of thread used while it measured, and each process's seconds in all."""
import collections,glob,os,re,subprocess,sys,threading,time
p=subprocess.Popen(['./kestrel','bench',*sys.argv[2:]],stderr=subprocess.STDOUT,stdout=subprocess.PIPE,text=True)
def tree(x):
    r=[x]
    for f in glob.glob(f'/proc/{x}/task/*/children'):
        try:
            for c in open(f).read().split():r+=tree(int(c))
        except OSError:pass
    return r
def snap():
    r={};ns=os.readlink('/proc/self/ns/net')
    for d in glob.glob('/proc/[0-9]*'):
        try:
            a=open(d+'/cmdline').read().split('\0')
            if not a[0].endswith('java') or os.readlink(d+'/ns/net')!=ns:continue
            n='b' if 'bench' in a else a[-2][0]
            for t in glob.glob(d+'/task/*'):r[t]=(n+'/'+re.sub(r'[-#]?\d+$','',open(t+'/comm').read().strip().replace('kestrel-',''))[:9],int(open(t+'/schedstat').read().split()[0]))
        except OSError:pass
    return r
def watch():
    a0=snap();time.sleep(float(sys.argv[1]));a=snap();t=time.time();time.sleep(6);b=snap();t=time.time()-t;c=collections.Counter()
    for k,(n,v) in b.items():c[n]+=(v-a.get(k,(0,0))[1])/t/1e7
    out.append('before %ds; cores %.1f: '%(sum(v for _,v in a0.values())/1e9,sum(c.values())/100)+' '.join('%s %d'%x for x in c.most_common(int(os.environ.get('TOP',14)))))
out=[]
for l in p.stdout:
    if l.startswith('sending'):threading.Thread(target=watch).start()
    if re.search(r'^(violations|result |kestrel:|stages_p50|answered)',l):out.append(re.sub(r'\s+',' ',l.replace(',','')).strip()[:150])
    if os.environ.get('ALL'):print(l,end='')
print(*out,sep='; ')
