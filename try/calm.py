import sys,os,collections
sys.path.insert(0,os.path.dirname(__file__))
from show import *
res=[e for e in ev if e[2]=='res']; t0,t1=res[0][0],res[-1][0]
s=[e for e in win(t0,t1) if e[2]=='silence']; one=[]
for e in s:
    if one and e[0]-one[-1][0]<3: one[-1][1]=min(one[-1][1],e[3]); one[-1][2]=2
    else: one.append([e[0],e[3],1])
print('silences both saw:',len([x for x in one if x[2]>1]),[(round((x[0]-t0)/1e3),x[1]//1000) for x in sorted(one,key=lambda x:-x[1]) if x[2]>1][:7])
seen=[]
for e in sorted(res,key=lambda e:-e[4]):
    if len(seen)==4: break
    if any(abs(e[0]-x)<300 for x in seen): continue
    seen.append(e[0]); l=sorted([x for x in win(e[0]-e[4]/1e3,e[0]+e[4]/1e3) if x[2].startswith('long') and x[2].split()[1] not in 'archive snapshots log-upkeep standbys log-reader' and not(x[2].split()[1]=='log-writer' and x[1][0]!='f')],key=lambda x:-x[3])
    print('%.0fs %.0fms'%((e[0]-t0)/1e3,e[4]/1e3),*['%s/%s %d/%d %s'%(x[1][0]+x[1][-1],x[2].split()[1][:5],x[3]/1e3,x[4]/1e3,''.join(x[2].split()[2].split('<')[1:2])[:22]) for x in l[:2]])
