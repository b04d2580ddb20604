import sys,glob,collections
E=collections.defaultdict(list); H=collections.Counter()
for f in glob.glob(sys.argv[1]+'/tr-*'):
    for l in open(f):
        k,a,b=l.split()
        if k=='H': H[int(a)]+=int(b)
        else: E[k].append((int(a),int(b)))
def q(test):
    h=collections.Counter()
    for i,c in H.items():
        if test(i//1024): h[i%1024]+=c
    n=sum(h.values()); o=[]
    for p in .5,.99:
        s=0
        for b in sorted(h):
            s+=h[b]
            if s>=p*n: o.append(str(b*2)); break
    return '/'.join(o)
print('all',q(lambda v:1),' '.join(f'{"ABCDEF"[b]}:{q(lambda v:not v>>b&1)}>{q(lambda v:v>>b&1)}' for b in range(6) if int(sys.argv[2])>>b&1))
print('spare',len(E['spare']),'full',len(E['full']),end=' ')
if not E['KILL']: sys.exit()
k0=E['KILL'][0][0]
for k in 'gone lost fail dial open gAccept gAdopt gLog wel gSub gReplay gCatchUp att Tmain Tsend'.split():
    l=sorted(((t-k0)//10**6,d) for t,d in E[k] if 0<t-k0<25e8)
    if l: print(f'{k} {len(l)}:{l[len(l)//10][0]}/{l[len(l)//2][0]}/{l[len(l)*9//10][0]}/{l[-1][0]}'+(f'={sum(d for _,d in l)//10**6}ms,max{max(d for _,d in l)//10**6}' if l[0][1] else ''),end=' ')
