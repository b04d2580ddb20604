#!/usr/bin/env python3
"""Runs bench, and compares the slots in which each factor of X was on with those in which it was off."""
import sys,os,subprocess,time,re,glob,json,tempfile,statistics as st
M=2**64-1; SLOT=200_000_000
def at(s):
    z=s*0x9E3779B97F4A7C15&M; z=(z^z>>30)*0xBF58476D1CE4E5B9&M; z=(z^z>>27)*0x94D049BB133111EB&M
    return 0 if z>>61==0 else 255|512 if z>>61==1 else 1024|z>>40&1023
def kids(p):
    return [k for f in glob.glob(f'/proc/{p}/task/*/children') for c in open(f).read().split() for k in [c]+kids(c)]
secs=int(sys.argv[1]); out=tempfile.mktemp(); print(*sys.argv[1:])
b=subprocess.Popen(['./kestrel','bench','--warmup','10','--seconds',str(secs),'--check-later','--json']+sys.argv[2:],stdout=open(out,'w'),stderr=subprocess.STDOUT)
while 'sending' not in open(out).read() and b.poll() is None: time.sleep(.2)
time.sleep(10); ts=[]
for p in kids(b.pid):
    name=[a for a in open(f'/proc/{p}/cmdline').read().split('\0') if re.fullmatch(r'(funds|matching|gateway|settlement)-\d+',a)]
    for t in glob.glob(f'/proc/{p}/task/*') if name else []:
        c=open(t+'/comm').read().strip()
        if c in('java','funds','standbys','helper','log-writer'): ts.append((name[-1],c,os.open(t+'/schedstat',0)))
cpu={}; last=None; s=time.monotonic_ns()//SLOT
for s in range(s+1,s+secs*5-2):
    time.sleep(max(0,s*SLOT-time.monotonic_ns())/1e9)
    now=[int(os.pread(fd,99,0).split()[0]) for _,_,fd in ts]
    if last: cpu[s-1]=[(x-y)/SLOT for x,y in zip(now,last)]
    last=now
b.wait(); text=open(out).read(); os.remove(out)
try: j=json.loads(text.strip().split('\n')[-1])
except ValueError: sys.exit(print(text[-900:]))
print('viol',j['violations'],'refused',j['refused'],'gap',j['longest_gap_ms'],j['result_us'])
lat={int(k[4:-3]):v for k,v in j.items() if k.startswith('slot')}
idx=lambda f:[i for i,t in enumerate(ts) if f(*t[:2])]
lead,feed,idle=sorted((idx(lambda n,c:n==f'funds-{m}' and c=='java') for m in range(3)),key=lambda g:-sum(v[i] for v in cpu.values() for i in g))
groups=[idx(lambda n,c:True),idx(lambda n,c:n[0]=='g'),lead,feed,idle]
def row(f):
    ls=[v for s,v in lat.items() if f(at(s))]; cs=[v for s,v in cpu.items() if f(at(s))]
    mid=lambda xs:(lambda x:st.mean(x[len(x)//5:len(x)-len(x)//5]))(sorted(xs))
    return [mid(v[k] for v in ls) for k in('p50','p99')]+[1000*mid(sum(v[i] for i in g) for v in cs) for g in groups]
print('p50 p99 us, millicores: all gateways lead feed idle (trimmed means of slots); then % change')
none=row(lambda x:x==0); print('none',*map(round,none)); print('all',*map(round,row(lambda x:x==767)))
def diff(n,on,off): print(n,*(f'{100*(x/y-1):+.1f}' for x,y in zip(row(lambda x:x>1023 and on(x)),row(lambda x:x>1023 and off(x)))))
for i,n in enumerate('DFHSUWLN'): diff(n,lambda x:x>>i&1,lambda x:not x>>i&1)
for g in(1,2,3): diff('G'+str((0,25,50,100)[g]),lambda x:x>>8&3==g,lambda x:x>>8&3==0)
