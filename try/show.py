#!/usr/bin/env python3
"""show.py DIR [N [FROM TO]]: a summary of each signal, or the timeline of the Nth."""
import sys,glob,struct,os,mmap,pickle,bisect
d=sys.argv[1]
def load():
    ev=[]
    for f in glob.glob(d+'/*.[0-9]*'):
        n=os.path.basename(f).split('.')[0]; m=mmap.mmap(os.open(f,0),0,prot=1); p=0
        while 1:
            t,a,b,k=struct.unpack_from('<qqqB',m,p)
            if not t: break
            ev.append((t/1e6,n,m[p+25:p+25+k].decode('latin1'),a,b)); p+=25+k
    return sorted(ev)
ev=load(); ts=[e[0] for e in ev]
win=lambda a,b:ev[bisect.bisect(ts,a):bisect.bisect(ts,b)]
sig=[e for e in ev if e[2].startswith(('preSTOP','preCONT','preTERM','preKILL'))]
sig=[e for i,e in enumerate(sig) if not(i and e[0]-sig[i-1][0]<100)]
M=(1<<20)-1
def cost(a,b):
    r=[e for e in win(a,b) if e[2]=='res']; n=sum(e[3]&M for e in r) or 1
    return sum(e[3]>>20&M for e in r)/n*(b-a),sum(e[3]>>40 for e in r)/n*(b-a),max([e[4] for e in r]or[0])/1e3
def first(t,f,span=400):
    return next(('%.0f'%(e[0]-t) for e in win(t,t+span) if f(e)),'-')
if __name__=='__main__' and len(sys.argv)==2:
    for i,s in enumerate(sig):
        t=s[0]; nx=sig[i+1][0] if i+1<len(sig) else t+5000
        print(i,s[2][3:50],'slow/mid/max 300ms: %.0f/%.0f/%.0f'%cost(t-10,t+300),'1s: %.0f/%.0f/%.0f'%cost(t+300,t+1300),'rest: %.0f/%.0f/%.0f'%cost(t+1300,max(t+1400,nx-10)))
elif __name__=='__main__':
    t=sig[int(sys.argv[2])][0]; a,b=map(float,sys.argv[3:5]) if len(sys.argv)>3 else(-2,110); step=float(sys.argv[5]) if len(sys.argv)>5 else 4
    out=[];agg={};last={}
    for e in win(t+a,t+b):
        r=e[0]-t
        if e[2] in('res','batch','commit'):
            g=agg.setdefault(r//step,dict(n=0,s=0,mx=0,b=0,by=0,q=0,c=0))
            if e[2]=='res': g['n']+=e[3]&M;g['s']+=e[3]>>20&M;g['mx']=max(g['mx'],e[4])
            elif e[2]=='batch': g['b']+=1;g['by']+=e[3];g['q']=max(g['q'],e[4])
            else: g['c']+=e[3]
        elif (e[1],e[2]) in last and r-last[e[1],e[2]][0]<3 and not e[2].startswith('long'): last[e[1],e[2]][2]+=1
        else: last[e[1],e[2]]=[r,'%s %s %s'%(e[1],e[2][:170],(e[3],e[4]) if e[3] or e[4] else ''),1]; out.append(last[e[1],e[2]])
    out+=[[k*step,'   == due %(n)d slow %(s)d max %(mx)d | batches %(b)d %(by)dB q %(q)d commit %(c)d'%g,1] for k,g in agg.items()]
    for r,s,n in sorted(out): print('%.1f'%r,s,'x%d'%n if n>1 else '')
