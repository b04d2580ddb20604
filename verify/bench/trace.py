#!/usr/bin/env python3
"""trace.py SECONDS [bench's options]: runs bench with T on, and prints where requests' time went, in microseconds."""
import sys,os,subprocess,time,re,glob,json,tempfile,shutil,numpy as np
secs=int(sys.argv[1]); d=tempfile.mkdtemp(dir='/dev/shm',prefix='kestrel-trace'); out=d+'/out'
b=subprocess.Popen(['./kestrel','bench','--ramp','--warmup','10','--seconds',str(secs),'--check-later','--json']+sys.argv[2:],stdout=open(out,'w'),stderr=subprocess.STDOUT,env=os.environ|{'TRACE':d})
try:
    while 'sending' not in open(out).read() and b.poll() is None: time.sleep(.1)
    t0=time.time(); P={}
    for f in glob.glob(d+'/[0-9]*'):
        p=os.path.basename(f)
        try: a=open(f'/proc/{p}/cmdline').read().split('\0')
        except OSError: continue
        m=np.memmap(f,np.int64,'r+'); m[512::512]=0
        P[([x for x in a if re.fullmatch(r'[a-z]+-\d+',x)] or ['bench'])[-1]]=(p,m)
    def cpu():
        r={}
        for n,(p,_) in P.items():
            for t in glob.glob(f'/proc/{p}/task/*'):
                try: r[t]=(n[0]+':'+open(t+'/comm').read().strip()[:6],int(open(t+'/schedstat').read().split()[0]))
                except OSError: pass
        return r
    time.sleep(max(0,t0+10-time.time())); c0=cpu()
    for _,m in P.values(): m[0]=1
    if os.environ.get('DURING'): subprocess.Popen(os.environ['DURING'],shell=True,env=os.environ|{n.replace('-',''):p for n,(p,_) in P.items()})
    time.sleep(secs-.5)
    for _,m in P.values(): m[0]=0
    use={}
    for t,(n,v) in cpu().items(): use[n]=use.get(n,0)+(v-c0.get(t,(0,0))[1])/secs/1e9
    b.wait(); text=open(out).read()
    try: j=json.loads(text.strip().split('\n')[-1]); print(*sys.argv[2:],'F',os.environ.get('FIXED'),'viol',j['violations'],'ref',j['refused'],'result',*j['result_us'].values())
    except ValueError: sys.exit(print(text[-900:]))
    print('cores %.2f'%sum(v for n,v in use.items() if n[0]!='b'),*(f'{n} {v:.2f}' for n,v in sorted(use.items()) if v>.12))
    E={}
    for n,(_,m) in P.items(): x=np.array(m[3:]).reshape(-1,3); E[n]=x[x[:,0]>0]
finally: shutil.rmtree(d)
def ev(k,who=''):
    x=np.concatenate([e[e[:,2]&255==k] for n,e in E.items() if n.startswith(who)]); x=x[np.argsort(x[:,0],kind='stable')]
    return x[:,0]/1e3,x[:,1],x[:,2]>>8
def look(keys,vals,want,exact=True):
    o=np.argsort(keys,kind='stable'); keys=keys[o]; i=np.minimum(np.searchsorted(keys,want),len(keys)-1)
    return np.where(keys[i]==want if exact else keys[i]>=want,vals[o][i],np.nan)
F=['funds-0','funds-1','funds-2']; lead=max(F,key=lambda n:len(ev(1,n)[0])); feed=max(F,key=lambda n:len(ev(7,n)[0]))
heard,due,x=ev(10); ot,od,_=ev(11); _,st,_=ev(1,lead); shard=x&63; stamp=(x>>6)+(st[0]>>40<<40); total=heard-due/1e3
t,a,e=ev(2,lead); end=np.nan_to_num(look(a,e,stamp)).astype(np.int64)
def at(k,who,want,exact=True): t,a,_=ev(k,who); return look(a,t,want,exact)
def ats(k,who): t,a,s=ev(k,who); return look(a*64+s,t,stamp*64+shard)
H=dict(due=due/1e3,offer=look(od,ot,due),seal=at(1,lead,stamp),append=at(2,lead,stamp),fgot=at(3,feed,end,0),fstart=at(4,feed,end,0),fsync=at(6,feed,end,0))
H['lsync']=np.maximum(H['fsync'],at(6,lead,end,0)); H.update(fed=ats(7,feed),mgot=ats(8,'m'),mout=ats(7,'m'),ggot=ats(9,'gateway-0'),heard=heard)
M=np.diff(np.array(list(H.values())),axis=0); M=M[:,~np.isnan(M).any(0)]; M=M[:,np.argsort(M.sum(0))]; n=M.shape[1]
print(*list(H)[1:])
for l,lo,hi in(('p50',.4,.6),('p99',.985,.995),('p999',.9985,.9995)): print(l,*M[:,int(lo*n):int(hi*n)].mean(1).round().astype(int))
q=lambda v,ps=(50,99,99.9):'/'.join(str(int(x)) for x in np.nanpercentile(v,ps)) if len(v) else '-'
t,k,w=ev(12); hops=[t]+[at(i,'',k) for i in(13,14,15)]
print('to gateway, leader, decided:',*(q(np.repeat(y-x,w//24+1)) for x,y in zip(hops,hops[1:])),'batches',len(st)//secs)
for n in lead,feed:
    t,a,_=ev(4,n); t5=ev(5,n)[0]; mid=t5[np.minimum(np.searchsorted(t5,t),len(t5)-1)]; print('write',q(mid-t),'flush',q(at(6,n,a)-mid),len(t)//secs,end='; ')
print('\nturns>.5ms n/ms/max:',*(f'{"L" if n==lead else "F" if n==feed else n[0]+n[-1]}{l} {len(v)}/{v.sum():.0f}/{v.max():.0f}' for n in sorted(E) if n[0]!='s' for k,l in((16,''),(17,'p')) for v in [ev(k,n)[1]/1e6] if len(v) and (k==16 or n==lead)))
t,a,_=ev(4,feed); t6=at(6,feed,a); dur=t6-t; ex=np.nan_to_num(np.maximum(0,dur-2*np.nanmedian(dur))); seen=np.zeros(len(t),bool); o=[]
for r in 'fms':
    e,dd,x=ev(18,r)
    for k in np.unique(x&255):
        i=x&255==k; m=np.searchsorted(np.sort(e[i]-dd[i]/1e3),t6)>np.searchsorted(e[i],t); seen|=m
        if ex[m].sum()>.04*ex.sum(): o.append(f"{r}{'? log spare snap arch shred'.split()[k>>2]}{'WSR'[k&3]} {i.sum()/secs:.0f},{(x[i]>>18).mean():.0f},{dd[i].mean()/1e3:.0f},{100*ex[m].sum()/ex.sum():.0f}%")
print('slow syncs ms/s %.1f alone %.0f%%; n/s,KB,us,share:'%(ex.sum()/1e3/secs,100*ex[~seen].sum()/ex.sum()),*o)
slot=due//200_000_000; rows=[]
for s in np.unique(slot)[1:-1]:
    m=2**64-1; z=int(s)*0x9E3779B97F4A7C15&m; z=(z^z>>30)*0xBF58476D1CE4E5B9&m; z=(z^z>>27)*0x94D049BB133111EB&m
    rows.append((z>>40,*np.percentile(total[slot==s],(50,99)),total[slot==s]))
mid=lambda xs:(lambda x:np.mean(x[len(x)//5:len(x)-len(x)//5]))(sorted(xs)); D=int(os.environ.get('DRAWN','0'),0)
print('slots',*(round(mid(r[k] for r in rows)) for k in(1,2)),*(f'| {i}:'+' '.join('%+.0f'%(mid(r[k] for r in rows if r[0]>>i&1)-mid(r[k] for r in rows if not r[0]>>i&1)) for k in(1,2))+' %+.0f'%np.subtract(*(np.percentile(np.concatenate([r[3] for r in rows if r[0]>>i&1==v]),99) for v in(1,0))) for i in range(20) if D>>i&1))
if os.environ.get('KEEP'): np.savez(os.environ['KEEP'],**E)
