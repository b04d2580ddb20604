"""Throwaway: runs bench, and folds the long pieces of work of each thread over the waves. Each is start-end/busy in ms."""
import collections,glob,os,re,shutil,statistics as st,struct,subprocess,sys,tempfile,time
D=tempfile.mkdtemp(dir='/dev/shm');N={};out=[];t0=0
p=subprocess.Popen(['./kestrel','bench','--accounts','200000','--check-later',*sys.argv[1:]],stderr=subprocess.STDOUT,stdout=subprocess.PIPE,text=True,env=dict(os.environ,KSPAN=D))
for l in p.stdout:
    if l.startswith('sending') and not t0:t0=time.monotonic_ns()
    if 'MARK start' in l:t0=time.monotonic_ns()
    for f in os.listdir(D):
        try:a=open(f'/proc/{f}/cmdline').read().split('\0');N.setdefault(f,'b' if 'bench' in a else a[-2][0]+a[-2][-1])
        except (OSError,IndexError):pass
    if re.search(r'^(uncross_ms|\w*_wait_ms|violations|refused|result |send.lag|kestrel:)',l):out.append(' '.join(l.split())[:60].replace(',',''))
    if os.environ.get('ALL'):print(l,end='')
E=[]
for f in os.listdir(D):
    for t,d,n,k,c,i in struct.iter_unpack('>qiiccxxi',open(f'{D}/{f}','rb').read()[:24*349525]):
        if not t:break
        if t>t0 and N.get(f,'s')[0]!='s':E.append((t/1e6,d/1e6,n,k.decode()+N[f]+(c.decode() if k==b'S' else ''),i))
shutil.rmtree(D);E.sort();L=[e for e in E if e[3][0]=='R'];E=[e for e in E if e[3][0]!='R']
big=[e[0] for e in E if e[3][0]=='S' and e[2]>30000]
starts=[t for t,b in zip(big,[0]+big) if t-b>250]
R=collections.defaultdict(list)
for s,z in zip(starts,starts[1:]+[1e18]):
    W=collections.defaultdict(list)
    for e in E:
        if s-8<e[0]<(min(z-8,s+400) if len(starts)>3 else z):W[e[3]].append(e)
    for k,v in W.items():
        tot=sum(e[2] for e in v);a=0
        for e in v:
            a+=e[2]
            if a>=.95*tot:break
        R[k].append((v[0][0]-s,e[0]+e[1]-s,sum(e[1] for e in v),tot/1e6,max(e[1] for e in v)))
print(len(starts),'waves;',*['%s %.0f-%.0f/%.0f %.1fMB'%(k,*[st.median(x[i] for x in v) for i in range(4)])+';' for k,v in sorted(R.items()) if st.median(x[3] for x in v)>.6 and not(k[0]=='S' and k[-1]=='s')])

if len(starts)>3:
    hot=collections.Counter(e[2] for e in L).most_common(1)[0][0]
    for v in 0,1:
        W=[[e for e in L if s-8<e[0]<s+400] for s in starts[2:] if int((s+10)/1000)%2==v]
        print('v%d'%v,len(W),'waves >10,15,20,25:',*['%d'%st.median(sum(e[1]>x for e in w) for w in W) for x in(10,15,20,25)],'hot>20 %d;'%st.median(sum(e[1]>20 and e[2]==hot for e in w) for w in W),end=' ')
print(*out,sep='; ')
