import sys,os
sys.path.insert(0,os.path.dirname(__file__))
from show import *
lim=float(sys.argv[2])*1000; last=0; sp=[]
for e in win(sig[0][0]-2000,sig[-1][0]+6500):
    if e[2]=='res' and e[4]>lim:
        if e[0]-last>8: sp.append([e[0],e[0],0])
        sp[-1][1]=last=e[0]; sp[-1][2]=max(sp[-1][2],e[4])
for a,b,m in sp:
    i=max([k for k,s in enumerate(sig) if s[0]-3<a]or[0]); t=sig[i][0]
    if a-t<5 and 'STOP' in sig[i][2]: continue
    print(f'# {i} +{a-t:.0f}..{b-t:.0f} max {m/1e3:.1f}'); seen=set(); n=0
    for e in win(a-3,b+m/1e3):
        if e[2] in('res','batch','commit') or e[2].startswith(('closed','opened','rx')) or (e[2].startswith('long') and (e[2].split()[1] in 'archive snapshots log-upkeep standbys' or e[3]<m/3)) or (e[1],e[2]) in seen or (e[1] in sig[i][2] and 'long' in e[2]): continue
        seen.add((e[1],e[2])); n+=1
        if n<7: print('    %.1f'%(e[0]-t),e[1],e[2][:150],e[3:] if e[3] else '')
