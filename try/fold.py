import bisect,collections,os,statistics as st
L=[e for e in E if e[3]=='R'];hot=collections.Counter(e[6] for e in L).most_common(1)[0][0]
big=[e[0] for e in E if e[3]=='S' and e[2]>30000];starts=[t for t,b in zip(big,[0]+big) if t-b>250]
T=[e[0] for e in E];V=int(os.environ.get('V',1));m=lambda x:st.median(x) if x else 0
first={}
for e in E:
    if e[3]=='A':first[e[7]]=e[0]
    if e[3]=='S' and e[5]!='s':first.setdefault((e[6],e[7]),e)
G=collections.defaultdict(list)
for e in E:
    if e[3]=='G':G[e[6],e[7]].append(e[0]+e[1])
worst=max(starts,key=lambda s:sum(e[1]>20 and s-8<e[0]<s+200 for e in L));print('worst at %.1f s'%(worst/1e3-t0/1e9))
for v in range(2):
    R=collections.defaultdict(list);X=collections.defaultdict(list);C=[]
    S=starts[1:] if v else [worst]
    for s in S:
        w=E[bisect.bisect(T,s-8):bisect.bisect(T,s+200)];W=collections.defaultdict(list)
        for e in w:
            if e[3]=='S' and e[5]!='s' and e[2]>2048:W['H' if e[6]==hot else 'S'].append(e)
            elif e[3]=='U' and e[5]!='s':W['U'].append(e)
            elif e[3] in 'C' or e[3]=='G' and e[2]>2048:W[e[3]+e[4][1:]].append(e)
        for k,x in W.items():
            tot=sum(e[2] for e in x);a=n=0
            for e in x:
                a+=e[2];n+=1
                if a>=.97*tot:break
            R[k].append((x[0][0]-s,e[0]+e[1]-s,sum(e[1] for e in x[:n]),tot/1e6,n))
        r=[e for e in w if e[3]=='R']
        C.append([sum(e[1]>x for e in r) for x in(5,10,15,20,25)]+[sum(e[0]<s+25 and e[0]>s for e in w if e[3]=='A'),s-min([e[0] for e in r] or [s])])
        for e in r:
            f=first.get((e[6],e[7]));g=G.get((e[6],e[7]))
            if 15<e[1]<(30 if v else 300) and f and g and e[7] in first:
                t=[e[0],first[e[7]],f[0],f[0]+f[1],st.mean(g),e[0]+e[1]];X[e[6]==hot].append([b-a for a,b in zip(t,t[1:])])
    print('v%d'%v,len(S),*['%s %.0f-%.0f/%.0f %.1fM %d;'%(k,*[m([x[i] for x in y]) for i in range(5)]) for k,y in sorted(R.items()) if k not in('G1','S2') and m([x[3] for x in y])>.1],
      '>',*['%d'%m([c[i] for c in C]) for i in range(7)],*['| %s %d:'%('hot' if h else 'cold',len(x))+' '.join('%.1f'%st.mean(y[i] for y in x) for i in range(5)) for h,x in X.items()])
c=collections.Counter(int((e[0]-worst+100)//500) for e in L if e[1]>20)
print('>20ms, hundreds by half second:',*['%d:%d'%(k,n/100) if k<0 else n//100 for k,n in sorted(c.items())])
x=sorted((e for e in E if e[3] in 'SGC' and e[5]!='s'),key=lambda e:-e[1])[:7]
print('longest:',*['%s%s@%d %.0f/%dk'%(e[3],e[4],e[0]-worst,e[1],e[2]/1000) for e in x],sep='; ')
if F:
    for a,b in((-.15,.3),(1.85,2.3)):
        p=[min(F,key=lambda f:abs(f[0]-worst/1e3-t))[1] for t in(a,b)];print('faults/jit ms',*['%s %d/%d'%(k,p[1][k][0]-p[0][k][0],p[1][k][1]-p[0][k][1]) for k in sorted(p[0]) if k in('b','g0','m0','f0')],end='; ')
