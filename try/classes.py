import sys,os,re,collections
sys.path.insert(0,os.path.dirname(__file__))
from show import *
names={f.rsplit('.',1)[1]:os.path.basename(f).split('.')[0] for f in glob.glob(d+'/*.[0-9]*')}
for pid,n in sorted(names.items(),key=lambda x:x[1]):
    if n=='bench' and len(sys.argv)<3: continue
    g=collections.defaultdict(list)
    for l in open(f'{d}/cl/{pid}'):
        m=re.match(r'\[(\d+)ns\] (\S+) source: (\S+)',l)
        t=int(m[1])/1e6
        if sig[0][0]-3000<t<sig[-1][0]+4000:
            i=max([k for k,s in enumerate(sig) if s[0]<t]or[0]); g[i,int((t-sig[i][0])//50*50)].append(re.sub(r'/0x.*','',m[2].split('.')[-1]).replace('$$Lambda','λ')+('' if m[3]=='shared' else '*'))
    for k,v in g.items(): print(n,k,len(v),' '.join(f'{a}x{b}' if b>1 else a for a,b in collections.Counter(v).items())[:420])
