# FIX sessions that stall, move and resend, drop copies that start late, a Java client with plain ids, through drains, kills and a split
from shop import *
from firm import *
import itertools, random, select, signal, collections, pickle
ARG=sys.argv[1:]; SECS=int(os.environ.get('SECS',50)); qids=itertools.count(1000)
def sh(m): return '|'.join(f'{k}={v}' for k,v in m.items() if k not in (8,9,10,49,52,56))
class Eng(threading.Thread):
    def __init__(s,v,name,accts=None,more=()):
        super().__init__(daemon=True); s.v,s.nm,s.accts,s.more=v,name,accts,list(more); s.out=0; s.sent={}; s.exp=1; s.early={}; s.got=[]; s.link=None; s.phase=0; s.R=random.Random(); s.logons=0; s.open=[]; s.notes=collections.Counter(); s.synced=False; s.key=v.key()
    def raw(s,kind,f,n,first=None):
        h=[(35,kind),(49,s.nm),(56,'KESTREL' if s.accts else 'KESTREL-COPY'),(34,n),(52,Fix.time())]+([(43,'Y'),(122,first)] if first else [])
        b=''.join(f'{t}={x}\x01' for t,x in h+list(f)); w=f'8=FIX.4.4\x019={len(b)}\x01{b}'.encode(); s.wb+=w+b'10=%03d\x01'%(sum(w)%256)
    def send(s,kind,*f): s.out+=1; s.sent[s.out]=(kind,f,Fix.time()); s.raw(kind,f,s.out)
    def resend(s,a):
        for n in range(a,s.out+1):
            k,f,t=s.sent[n]
            s.raw('4',[(123,'Y'),(36,n+1)],n,t) if k in ('0','1','2','4','5','A') else s.raw(k,f,n,t)
    def on(s,m):
        n=int(m[34]); k=m[35]
        if m[49]!='KESTREL' and m[49]!='KESTREL-COPY' or (k=='5' and not s.up): s.notes['refused '+m.get(58,'')[:30]]+=1; return False
        if k=='A': s.up=True
        if k=='2' and n>=s.exp: s.resend(int(m[7]))
        if n<s.exp:
            if m.get(43)!='Y': print('BAD low',s.nm,sh(m),s.exp)
            if k=='4' and int(m[36])>s.exp: s.exp=int(m[36])
        else:
            s.early[n]=m
            if n>s.exp and not s.asked: s.asked=True; s.send('2',(7,s.exp),(16,0))
        while s.exp in s.early:
            m=s.early.pop(s.exp); s.exp+=1; k=m[35]
            if k=='4': 
                s.exp=max(s.exp,int(m[36]))
            elif k=='1': s.owe.append((time.time()+(s.R.random()*4 if s.phase==0 and s.R.random()<.6 else 0),m[112]))
            elif k=='0':
                if m.get(112,'').startswith('sync'): s.synced=True
            elif k=='5': s.notes['logout '+m.get(58,'')[:30]]+=1
            elif k not in ('A','2'): s.got.append(m)
        for x in [x for x in s.early if x<s.exp]: del s.early[x]
        if not s.early: s.asked=False
        return True
    def act(s):
        R=s.R; a=R.choice(s.accts); p=R.choice(['A-Q','B-Q']); i=f'{s.nm}-{s.out+1}'; k=R.random(); T=(60,Fix.time())
        if k<.5 or not s.open:
            side=R.choice([1,2]); s.send('D',(11,i),(1,a),(55,p),(54,side),(38,R.randint(1,9)),(40,2),(44,100+(-2 if side==1 else 2)+R.randint(-4,4)),T); s.open=s.open[-30:]+[[i,a,p]]
        elif k<.62: o=s.open.pop(R.randrange(len(s.open))); s.send('F',(11,i),(41,o[0]),(1,o[1]),(55,o[2]),T)
        elif k<.75: o=R.choice(s.open); s.send('G',(11,i),(41,o[0]),(1,o[1]),(55,o[2]),(40,2),(44,R.randint(95,105)),(38,R.randint(1,9)),T); o[0]=i
        elif k<.93:
            e=[]; ps=R.choice([['A-Q'],['B-Q'],['A-Q','B-Q']])
            for j,x in enumerate(ps): e+=[(299,j+1),(55,x),(132,R.randint(97,99)),(133,R.randint(101,103)),(134,R.randint(1,5)),(135,R.randint(1,5))]
            s.send('i',(117,next(qids)),(1,R.choice([5,6])),*([(9004,40),(9005,200)] if R.random()<.2 else []),(296,1),(302,1),(304,len(ps)),(295,len(ps)),*e)
        elif k<.95: s.send('Z',(117,next(qids)),(1,R.choice([5,6])),(298,4))
        elif k<.965: s.send('q',(11,i),(530,7),*([(1,a)] if R.random()<.5 else []),T)
        elif k<.99: o=R.choice(s.open); s.send('H',(11,o[0]),(1,o[1]),(790,i))
        else: s.send('AF',(584,i),(585,7),(1,a))
    def run(s):
        while s.phase<3:
            try: s.conn()
            except OSError as e: time.sleep(.1)
            if s.link: s.link.close()
            if s.R.random()<.3: time.sleep(s.R.random())
    def conn(s):
        h,p=s.R.choice(s.v.fix).split(':'); s.link=socket.create_connection((h,int(p)),2); s.link.setblocking(False); s.wb=b''; rb=b''; s.up=False; s.asked=False; s.early={}; s.owe=[]; s.logons+=1
        s.send('A',(98,0),(108,30),(553,s.key[0]),(554,s.key[1]),*s.more); t0=time.time(); end=t0+s.R.random()*8; deaf=0; ls=0; nx=t0
        while s.phase<3:
            t=time.time()
            if (s.phase==0 and t>end) or (not s.up and t>t0+8): return
            if s.phase==0 and s.R.random()<.003: deaf=t+s.R.random()*2
            if s.up and s.phase==0 and s.accts and t>nx and len(s.wb)<20000:
                nx=t+.02
                for _ in range(s.R.choice([1,2,4,8,60] if s.R.random()<.1 else [1,2,4])): s.act()
            if s.up and s.phase==2 and not s.synced and t>ls+2: ls=t; s.send('1',(112,'sync'))
            while s.owe and s.owe[0][0]<=t: s.send('0',(112,s.owe.pop(0)[1]))
            r,w,_=select.select([s.link] if t>deaf else [],[s.link] if s.wb else [],[],.01)
            if w: s.wb=s.wb[s.link.send(s.wb):]
            if r:
                c=s.link.recv(1<<18)
                if not c: return
                rb+=c; at=0
                while (e:=rb.find(b'\x0110=',at))>=0 and len(rb)>=e+8:
                    m={int(a):b for a,b in (f.split('=',1) for f in rb[at:e].decode('latin-1').split('\x01'))}; at=e+8
                    if not s.on(m): return
                rb=rb[at:]
def case(v):
    more=['--gateways',3]+[w for a in ARG if '=' in a for w in ('--set',a)]+(['--partitions',2] if 'two' in ARG else [])
    v.start('asset,decimals\nA,0\nB,0\nQ,0\n','pair,base,quote,tick_size,lot_size,maker_fee_bps,taker_fee_bps\nA-Q,A,Q,1,1,0,0\nB-Q,B,Q,1,1,0,0\n',more=more)
    v.deposit([(a,s,10**9) for a in range(1,11) for s in 'ABQ'])
    c0=Eng(v,'C0'); c0.phase=1; c0.start()
    while not getattr(c0,'up',0): time.sleep(.1)
    c0.phase=0
    J=start_java(v,'Plain.java',v.tmp+'/java.txt')
    try: return go(v,c0,J)
    finally: J.kill()
def go(v,c0,J):
    expect(J,'ready')
    T=[Eng(v,'T1',[1,2]),Eng(v,'T2',[3,4])]; [t.start() for t in T]; C=[c0]; t0=time.time(); R=random.Random(); over=threading.Event()
    def rev():
        while not over.is_set():
            f=[m for m in c0.got[-300:] if m.get(150)=='F']
            if f: m=R.choice(f); v.run('reverse','--pair',m[55],'--trade',m[527],timeout=100)
            else: time.sleep(.3)
    rt=threading.Thread(target=rev); rt.start()
    def split():
        time.sleep(3); r=v.run('partition','add','--base-port',6300); print(round(time.time()-t0),r.stdout,r.stderr)
    st=threading.Thread(target=split if 'split' in ARG else int); st.start()
    while time.time()<t0+SECS:
        time.sleep(R.random()*3)
        if len(C)<4: C.append(Eng(v,f'C{len(C)}',more=[(9002,'7-10')] if len(C)==2 else [])); C[-1].start()
        if st.is_alive(): continue
        if 'two' in ARG and R.random()<.7:
            k=R.randrange(2); print(round(time.time()-t0),'away',k,end='; ')
            with away(v,k): time.sleep(2+R.random()*4)
            continue
        ps=processes(v); p=R.choice([p for p in ps if p['role']=='gateway']*5+[p for p in ps if p['role']=='funds' and p['leader']]+[p for p in ps if p['role']=='matching'][:1])
        if not p.get('pid'): continue
        sig=R.choice([signal.SIGTERM,signal.SIGTERM,signal.SIGKILL,signal.SIGSTOP]); print(round(time.time()-t0),p['name'],sig.name,end='; ')
        os.kill(p['pid'],sig); time.sleep(1+R.random()*2)
        os.kill(p['pid'],signal.SIGCONT) if sig==signal.SIGSTOP else v.run('up')
    over.set(); rt.join(); st.join(); v.k('up')
    for e in T+C: e.phase=1
    go_on(J); expect(J,'drained'); time.sleep(4)
    for grp in (T,T+C):
        for e in grp: e.synced=False; e.phase=2
        end=time.time()+25
        while not all(e.synced for e in grp) and time.time()<end: time.sleep(.1)
        time.sleep(1)
    go_on(J); expect(J,'result')
    for e in T+C: print(e.nm,'synced',e.synced,'logons',e.logons,'sent',e.out,'got',len(e.got),dict(e.notes)); e.phase=3
    ev=v.feed('orders/feed','events'); led=v.feed('ledger','records'); op={a:v.api(f'orders?account={a}')['orders'] for a in range(1,11)}
    pickle.dump(dict(E={e.nm:(e.sent,e.got) for e in T+C},ev=ev,led=led,op=op,java=open(v.tmp+'/java.txt').read()),open('/tmp/clients-fuzz.pk','wb'))
    os.system(f"grep -rhi 'exception\\|invariant\\|dropped:' {v.dir} --include='*.log' --include='*.txt' --include='*.out' | cut -c1-250 | tail -8")
run(case)
