import pickle, collections as K
d=pickle.load(open('/tmp/clients-fuzz.pk','rb')); E=d['E']; ev=d['ev']; n=K.Counter()
def sh(m): return '|'.join(f'{k}={v}' for k,v in m.items() if k not in (8,9,10,49,52,56,60,122))
def bad(k,*a):
    n[k]+=1
    if n[k]<=3: print('BAD',k,*[sh(x) if isinstance(x,dict) and 35 in x else x for x in a],sep='\n   ')
fills={(e['account'],e['pair'],e['trade_seq']):e for e in ev if e['event']=='fill'}
revs={(r[s]['account'],r['pair'],r['trade_seq']) for r in d['led'] if r['type']=='reversal' for s in ('maker','taker')}
print(len(ev),'events',len(fills),'fills',len(revs),'reversed')
def F(g,t='F'): return K.Counter((int(m[1]),m[55],int(m[527])) for m in g if m.get(150)==t)
for t,truth in (('F',fills),('H',revs)):
  for name,got,acc in (('T',F(E['T1'][1]+E['T2'][1],t),range(1,7)),('C0',F(E['C0'][1],t),range(1,11))):
    for k in truth:
        if k[0] in acc and got[k]!=1: bad(f'{name} {t} count {got[k]}',k,fills.get(k))
ref={}
for name,(sent,got) in E.items():
    seen=set()
    for m in got:
        if m[35]=='B': print(name,sh(m))
        if m[35]=='3': bad('reject',m)
        if m[35]=='8' and m[150] not in '8I':
            if (m[17]) in seen: bad(name+' execid twice',m)
            seen.add(m[17]); body={k:v for k,v in m.items() if k not in (9,34,43,49,52,56,122,797)}
            r=ref.setdefault(m[17],(name,body,m))
            df=tuple(sorted(k for k in set(body)|set(r[1]) if body.get(k)!=r[1].get(k)))
            if df and m[150]!='H' and not (r[0][0]=='T' and name[0]=='C' and set(df)<={11,41}): bad(f'differs {r[0][0]} {name[0]} {m[150]} {df}',name,m,r[2])
    if name[0]=='C':
        ids=[m[17] for m in got if m[35]=='8' and m[150]!='H']
        for p in '01':
            mine=[x for x in ids if x[0]==p]; al=[m[17] for m in E['C0'][1] if m[35]=='8' and m[150]!='H' and m[17][0]==p and (name!='C2' or int(m[1])>6)]
            if mine and al[-len(mine):]!=mine: bad('copy tail',name)
    # orders' own consistency
    st={}
    for m in got:
        if m[35]!='8' or m[150] in '8I' or '.' in m[37]: continue
        k=(m[1],m[37],m[55]); o=st.get(k)
        if m[150]=='0':
            if o and o[39] in '01': bad('new over open',name,o,m)
        elif m[150]=='H':
            f=next((x for x in got if x.get(17)==m[19]),None)
            if f and any(f.get(t)!=m.get(t) for t in (31,32,54,37,851)): bad('H terms',name,f,m)
            if f and o:
                i=got.index(f); j=got.index(m); last=f
                for x in got[i:j]:
                    if x[35]=='8' and x[150] not in '8IH' and (x[1],x[37],x[55])==k:
                        if last[39] in '24C' or x[150]=='0': break
                        last=x
                if (last[14],last.get(38))!=(m[14],m.get(38)) or m[39] not in (last[39],'B') or (m[39]=='B' and last[39] in '01'): bad('H state',name,last,m)
            continue
        elif o is None:
            if name in ('C0','T1','T2'): bad('no new',name,m)
        else:
            if o[39] not in '01': bad('after end',name,o,m)
            if int(m[14])!=int(o[14])+int(m.get(32,0)): bad('cum',name,o,m)
            if m[150] in 'F4C' and (o.get(38),o.get(44),o[54])!=(m.get(38),m.get(44),m[54]): bad('terms '+m[150],name,o,m)
            if m[150]!='5' and int(m[1])<7 and m.get(41,m.get(11))!=o.get(11): bad('name '+m[150],name,o,m)
        st[k]=m
    if name in ('C0','T1','T2'):
        acc={'C0':range(1,11),'T1':(1,2),'T2':(3,4)}[name]
        a={k for k,o in st.items() if o[39] in '01'}; b={(str(x),str(o['client_order_id']),o['pair']) for x in acc if x not in (5,6) for o in d['op'][x]}
        if a!=b: bad('open',name,a^b)
    if name[0]!='T': continue
    ans=K.defaultdict(list); first={}
    for m in got:
        if m[35] in 'j': ans[int(m[45])].append(m)
        elif m[35] in ('9','r') or (m[35]=='8' and (m[150] in '058' or (m[150]=='4' and 41 in m))): ans[int(m[11].split('-')[1])].append(m)
        elif m.get(790): ans[int(m[790].split('-')[1])].append(m)
        elif m.get(584) and m[912]=='Y': ans[int(m[584].split('-')[1])].append(m)
        elif m[35]=='b': ans['q'+m[117]].append(m)
        elif m[35]=='AI' and m[117]!='0' and 'action=protect' not in m[58]: ans['q'+m[117]+m[55]].append(m)
    print(name,K.Counter((m[35],m.get(150),m.get(58,'').split(' ')[0].split('=')[0]) for m in got if m[35] in ('j','9','AI','r','b') or m.get(150)=='8'))
    qs=[(s,dict(f).get(1)) for s,(k,f,_) in sent.items() if k=='q' and ans[s] and ans[s][0].get(531)=='7']
    for s,(k,f,_) in sent.items():
        if k in ('D','F','G','q','H','AF') and len(ans[s])!=1: bad(f'{k} answers {len(ans[s])}',name,s,f,*ans[s])
        if k in 'iZ':
            q='q%d'%f[0][1]
            if len(ans[q])!=1: bad(f'{k} acks {len(ans[q])}',name,s,f,*ans[q])
            for t,x in f:
                if t==55 and (not ans[q+x] or sum(m[297]!='5' for m in ans[q+x])>1): bad('AI count %d'%len(ans[q+x]),name,s,f,*ans[q+x],*ans[q])
        if k=='D' and ans[s] and ans[s][0].get(150)=='0':
            o=st[(ans[s][0][1],ans[s][0][37],ans[s][0][55])]; later=[x for x,a in qs if x>s and a in (None,dict(f)[1])]
            if o.get(58)=='mass_cancel' and not later: bad('later order taken',name,s,o)
            if o[39] in '01' and later: bad('survived',name,s,o,later)
J=[l.split() for l in d['java'].splitlines()]
a=K.Counter((int(l[1]),'AB'[int(l[3])]+'-Q',int(l[5])) for l in J if l[0]=='FILL')
for k in fills:
    if k[0]>6 and a[k]!=1: bad('java fill %d'%a[k],k)
t=K.Counter(l[7] for l in J if l[0] in ('ACCEPTED','REJECTED','REFUSED','UNKNOWN') and l[7]!='0')
for k,c in t.items():
    if c>1: bad('java answers',[l for l in J if l[7]==k])
print(K.Counter((l[0],l[8]) for l in J)); print(n)
