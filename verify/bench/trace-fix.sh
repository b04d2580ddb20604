G=${G:-/dev/shm/g$RANDOM}; mkdir -p $G; cat >$G/sum.py <<'PY'
import glob,time,sys,os,struct,collections as c
G=sys.argv[1];R=float(sys.argv[2]);T=13;P={}
for f in glob.glob(G+'/*.gc'):
 p=os.path.basename(f)[:-3]
 try:a=open('/proc/'+p+'/cmdline').read().split('\0');P[p]='b' if 'bench' in a else a[-2][:1]
 except:pass
def f():
 s=c.Counter()
 for p,a in P.items():
  for t in glob.glob('/proc/'+p+'/task/*'):
   try:
    k=a+open(t+'/comm').read().replace('log-','L')[:3];w=open(t+'/schedstat').read().split();s['c',k]+=int(w[0])/1e7/T;s['q',k]+=int(w[1])/1e7/T;s['f',k]+=int(open(t+'/stat').read().rsplit(')',1)[1].split()[7])/T
    w=open(t+'/io').read().split();s['r',k]+=int(w[9])/1e6/T;s['w',k]+=int(w[11])/1e6/T
   except:pass
 s['m',0]=sum(int(open('/proc/'+p+'/statm').read().split()[1]) for p in P if P[p]=='f')*4096/3e6/T
 for l in open('/proc/stat'):
  w=l.split()
  if w[0][:3]=='cpu' and w[0]!='cpu':s['i',w[0]]=(int(w[4])+int(w[5]))/T;s['h',w[0]]=(int(w[6])+int(w[7]))/T
 s['s',0]=int(open('/proc/stat').read().split()[8])/100
 return s
def gc():return {p:[float(l.split()[-1][:-2]) for l in open(G+'/'+p+'.gc') if 'Pause' in l and l.endswith('ms\n') and 'GC(' in l] for p in P}
g0=gc();a=f();t0=time.time()*10;m0=time.monotonic_ns();time.sleep(T);m1=time.monotonic_ns();d=f()-a;g1=gc();open(G+'/go','w');time.sleep(.5);m2=time.monotonic_ns();time.sleep(27);m3=time.monotonic_ns();time.sleep(.5);os.kill(int(sys.argv[3]),15)
X=c.defaultdict(dict);C=[];U=c.defaultdict(lambda:[0,0,0])
S=c.Counter();E=c.defaultdict(dict);D=c.defaultdict(list)
for p,a in P.items():
 if not os.path.exists(G+'/'+p+'.t'):continue
 for l in open(G+'/'+p+'.p'):
  w=l.split()
  if l[-1]=='\n' and t0<int(w[0])<=t0+T*10:S[a+w[1]]+=int(w[2])/T/R
 for k,x,y,t in struct.iter_unpack('4q',open(G+'/'+p+'.t','rb').read()):
  if k==0:break
  if m2<t<m3:
   if k==9:X[x]=y,t
   if k==21:C.append((x,t))
  if not m0<t<m1:continue
  if k>29:u=U[a+'x'*(k-30),p];u[0]+=x;u[1]+=y;u[2]+=1;continue
  if k==9:E[x>>32,x&0xffffffff][0]=y
  elif k<9:E[x,y].setdefault(k,t)
  elif a=='f':D[k].append((t-x)/1e6)
V=sorted(([e[i] for i in range(9)] for e in E.values() if len(e)==9),key=lambda e:e[8]-e[0]);n=len(V)
r=lambda v:'%.1f'%v if v<10 else '%d'%v
for lo,hi in(.4,.6),(.88,.92),(.98,.996):
 W=V[int(n*lo):int(n*hi)];print(*[r(sum(e[i+1]-e[i] for e in W)/len(W)/1e6) for i in range(8)],'=',r(sum(e[8]-e[0] for e in W)/len(W)/1e6),end='; ')
print('episodes',len({e[0]//10**8 for e in V[int(n*.99):]}))
for k,m in(21,'commit'),(22,'sync'),(20,'round'):x=sorted(D[k]);print(m,len(x)//T,*['%.2f'%x[int(len(x)*q)] for q in(.5,.9,.99,.9999)],end=';')
print('\nns %d rq %d fb %d st %d ap %d;'%(S['f3'],S['f13'],S['f14'],S['f15'],S['f5']/2),'GC',*['%s%dx%.1f'%(o,len(x),sum(x)/len(x)) for o in 'fmgb' for x in[[v for p in P if P[p]==o for v in g1[p][len(g0[p]):]]] if x])
for o,m in('c',45),('q',14),('f',200),('w',9),('r',9):print(o+':',*['%s%d'%(k[1],v) for k,v in sorted(d.items(),key=str) if k[0]==o and v>(8 if 'C2' in k[1] else m)])
B={}
for (o,p),u in U.items():B[o]=max(B.get(o,(0,0)),(u[1]/u[2]/2e8,u[0]/u[2]/1e6))
print('turn',*['%s%d/%d'%(o,v[1],v[0]) for o,v in sorted(B.items())])
def M(s):
 W=2**64-1;z=s*0x9E3779B97F4A7C15&W;z=(z^z>>30)*0xBF58476D1CE4E5B9&W;return((z^z>>27)*0x94D049BB133111EB&W)>>48
import math
def fit(L):
 s=c.defaultdict(list)
 for y,t in L:
  if 2e7<y%2e8:s[y//(2*10**8)].append((t-y)/1e6)
 R=[(M(k),math.log(sum(v)/len(v))) for k,v in s.items()];b=[0]*7
 for _ in range(40):
  for j in range(7):
   g=lambda m,i:1 if i==6 else(m>>i&1)-.5
   b[j]+=sum(g(m,j)*(y-sum(b[i]*g(m,i) for i in range(7))) for m,y in R)/sum(g(m,j)**2 for m,y in R)
 q=sorted(x for k,v in s.items() if M(k)&7==7 for x in v) or[0]
 return ' '.join('%+d'%(v*100) for v in b[:6])+' all3 %.1f/%.1f'%(q[len(q)//2],q[int(len(q)*.99)])
print('res',fit(X.values()),'; com',fit(C))
h=max((k for k in d if k[0]=='h'),key=d.get);print('irq%d idle%d/%d'%(d[h],d['i',h[1]],sum(v for k,v in d.items() if k[0]=='i')),end=' ')
print('grows%d st%d'%(d['m',0],d['s',0]),end=' ')
PY
KESTREL_JAVA_OPTIONS="-Xlog:gc:file=$G/%p.gc:uptime $XO" KPROBE=$G timeout ${TMO:-150} ./kestrel bench --door fix --rate ${R:-300000} --accounts 200000 --ramp --warmup 20 --seconds 50 --check-later --seed $RANDOM $BO >$G/o 2>&1 &
until grep -q '^sending' $G/o || ! kill -0 $!; do sleep .2; done; sleep 20.5
python3 $G/sum.py $G ${R:-300000} $!
wait; grep -E '^(kestrel:)' $G/o|tr -s ' '|cut -c1-50|head -3|paste -s; [ $KEEP ] || rm -rf $G
