import sys,os
sys.path.insert(0,os.path.dirname(__file__))
from show import *
for s in sig:
    if 'STOP' not in s[2]: continue
    t=s[0]; w=win(t,t+200); f=next((e[0] for e in w if e[2]=='firstmsg'),0)
    if not f: continue
    w=win(f,f+60); b=[e for e in w if e[2]=='batch']; cum=0; out=[]
    for ms in(3,6,9,12): out.append('%d'%(sum(e[3] for e in b if e[0]<f+ms)/1e3))
    done=next((e[0] for e in w if e[2]=='res' and e[4]<3000 and all(x[4]<3000 for x in win(e[0],e[0]+1.1) if x[2]=='res')),f+60)
    l=sorted([e for e in win(f-3,f+20) if e[2].startswith('long') and e[1] not in s[2] and e[2].split()[1] not in 'archive snapshots log-upkeep standbys log-reader' and not(e[2].split()[1]=='log-writer' and e[1][0]!='f')],key=lambda e:-e[3])[:3]
    print('KB',*out,'calm%.0f'%(done-f),*['%s%s@%.0f:%d %s'%(e[1][0],e[2].split()[1][0],e[0]-f,e[3]/1e3,''.join(e[2].split()[2].split('<')[1:2])[:9]) for e in l])
