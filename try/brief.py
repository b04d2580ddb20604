import sys,os,collections
sys.path.insert(0,os.path.dirname(__file__))
from show import *
for i,s in enumerate(sig):
    t=s[0]; nx=sig[i+1][0] if i+1<len(sig) else t+5000
    o='%s %.0f/%.0f/%.0f+%.0f+%.0f'%(s[2][3],*cost(t-10,t+300),cost(t+300,t+1300)[0],cost(t+1300,max(t+1400,nx-10))[0])
    if 'STOP' in s[2]:
        t=max(e[0] for e in win(t-5,t+25) if e[2]=='commit' or e is s)if 'stands' in str(win(t,t+200)) else t
        o+=' '+','.join(first(t,lambda e:e[2].startswith(k) and e[0]>t) for k in('cmoved','note stands','role L','firstmsg'))
    else:
        l=[e for e in win(t,t+300) if e[2].startswith('long') and e[1] not in s[2] and e[2].split()[1] in('main','funds','log-writer') and not(e[2].split()[1]=='log-writer' and e[1][0]!='f')]
        for e in sorted(l,key=lambda e:-e[3])[:1]: o+=' %s%s@%.0f:%d/%d %s'%(e[1][0],e[2].split()[1][0],e[0]-t,e[3]/1e3,e[4]/1e3,' '.join(x.split('.')[0][:9] for x in e[2].split()[2].split('<')[1:2]))
        o+=' d%d m%d'%tuple(sum(e[3] for e in l if e[2].split()[1]==k)/1e3 for k in('log-writer','main'))
    print(o)
