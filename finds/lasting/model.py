"""Trades with odd accounts and ids, keeps its own record, and compares every kind of search with it."""
import random, time, csv, io, collections
from concurrent.futures import ThreadPoolExecutor
import rig
from rig import *
BUSY=[1,2,5,6]
ODD=[3,255,2**35-1,2**35,2**35+7,2**53-1,2**63-2,77]
HEAD="time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"
class Model:
    def __init__(s):
        s.r=random.Random(7); s.n=0; s.fills=collections.defaultdict(list); s.closed=collections.defaultdict(list); s.bad=0; s.seq=collections.Counter(); s.rev=set(); s.marks=[]
    def trade(s,v,count,rate=600,odd=.01,pairs=("X-Q","Y-Q")):
        rows=[]
        for i in range(count):
            a,b=s.r.sample(BUSY,2)
            if s.r.random()<odd: a=s.r.choice(ODD)
            if s.r.random()<odd/2: b=s.r.choice([x for x in ODD if x!=a])
            p=s.r.choice(pairs); s.n+=1; t=i*10**6//rate
            ids={x:(s.n if x%2 else 2**62+s.n) for x in (a,b)}
            rows.append(f"{t},{a},new,{ids[a]},{p},sell,limit,gtc,1,1,\n{t},{b},new,{ids[b]},{p},buy,limit,gtc,1,1,\n")
        v.run("send","--file",v.file(HEAD+"".join(rows)))
        for row in rows:
            for l in row.splitlines():
                f=l.split(","); s.fills[int(f[1])].append((f[4],int(f[3])))
    def no(s,*w): s.bad+=1; say("MISMATCH",*[str(x)[:400] for x in w])
    def pages(s,v,path,field,**q):
        rows,page,n=[],{},0
        while True:
            st,a=v.insist(path,seconds=20,**q,**page); n+=1
            if st!=200: s.no(path,q,st,a); return None
            if a.get("gap") or any("gap" in k or "missing" in k for k in a): say("note",path,{k:x for k,x in a.items() if k!=field})
            rows+=a[field]
            if not a.get("next_page"): s.np+=n; return rows
            page=dict(page=a["next_page"])
            if n>400: s.no(path,q,"endless"); return None
    def feed(s,v,path,field):
        rows,c=[],{}
        while True:
            st,a=v.insist(path,seconds=20,**c)
            if st!=200: s.no(path,st,a); return rows
            rows+=a[field]; c=dict(cursor=a["cursor"])
            if not a["more"]: return rows
    def same(s,what,got,want):
        g,w=collections.Counter(got),collections.Counter(want)
        if g!=w: s.no(what,"got",len(got),"want",len(want),"missing",list(w-g)[:4],"extra",list(g-w)[:4])
    def check(s,v,label,cli=True,accounts=None,feed=True):
        s.np=0; t=time.time(); b=s.bad
        def one(acc):
            want=s.fills[acc]; lim=1000 if acc in BUSY else s.r.choice([1,3,7,100])
            for path,field,q in (("fills","fills",dict(limit=min(lim,256))),("history","fills",{}),("orders/closed","orders",dict(limit=min(lim,256)))):
                rows=s.pages(v,path,field,account=acc,**q)
                if rows is None: continue
                s.same((path,acc),[(r["pair"],int(r["client_order_id"])) for r in rows],want)
                if field=="fills": s.same((path,acc,"reversed"),[(r["pair"],r["trade_seq"]) for r in rows if r.get("reversed")],[k[:2] for k in s.rev if acc in k[2:]])
                elif any(r.get("price")!="1" for r in rows): s.no("terms",acc,[r for r in rows if r.get("price")!="1"][:1])
        with ThreadPoolExecutor(3) as ex: list(ex.map(one,accounts or ODD+[1]))
        if not feed: return say("checked",label,"pages",s.np,"bad",s.bad-b,f"{time.time()-t:.1f}s")
        led=s.feed(v,"ledger","records"); tr=[r for r in led if r["type"]=="trade"]
        allw=[(a,*x) for a in s.fills for x in s.fills[a]]
        s.same("ledger",[(int(r[k]["account"]),r["pair"],int(r[k]["client_order_id"])) for r in tr for k in("maker","taker")],allw)
        s.trades=tr
        if cli:
            ev=s.feed(v,"orders/feed","events")
            s.same("orderfeed",[(int(r["account"]),r["pair"],int(r["client_order_id"])) for r in ev if r["event"]=="fill"],allw)
            if any(r["event"]=="gap" for r in ev): s.no("gap",[r for r in ev if r["event"]=="gap"][:3])
            for p in("X-Q","Y-Q"):
                c=v.ask("candles",pair=p,interval="1d")["candles"]; w=sum(r["pair"]==p for r in tr)-sum(k[0]==p for k in s.rev)
                if sum(x["trades"] for x in c)!=w: s.no("candles",c,w)
            def stm(acc):
                cut=tr[len(tr)*s.r.randrange(60,99)//100]["time_us"]
                full=v.table("statement","--account",acc); part=v.table("statement","--account",acc,"--from",cut)
                w={}
                for r in full:
                    if r["kind"] not in("opening","closing") and int(r["time_us"])<cut: w[r["asset"]]=r["balance"]
                g={r["asset"]:r["balance"] for r in part if r["kind"]=="opening"}
                if g!=w: s.no("opening",acc,g,w)
                for r in part:
                    if r["kind"]=="closing" and Decimal(r["balance"])!=sum(v.holds(acc,r["asset"])): s.no("closing",acc,r)
                if s.fills[acc]:
                    h=v.table("history","--account",acc,"--order",s.fills[acc][0][1])
                    if not {"new","fill","done"}<={r["event"] for r in h}: s.no("history",acc,[r["event"] for r in h])
            with ThreadPoolExecutor(3) as ex: list(ex.map(stm,[2,2**35,2**63-2]))
        say("checked",label,"pages",s.np,"trades",len(tr),"bad",s.bad-b,f"{time.time()-t:.1f}s")
    def reverse(s,v):
        r=s.r.choice([r for r in s.trades[:len(s.trades)//2] if int(r["maker"]["account"]) in ODD and not any(k[:2]==(r["pair"],r["trade_seq"]) for k in s.rev)])
        v.run("reverse","--pair",r["pair"],"--trade",r["trade_seq"]); s.rev.add((r["pair"],r["trade_seq"],int(r["maker"]["account"]),int(r["taker"]["account"])))
def create(v,*args,**settings):
    sets=[w for k,x in (dict(own_cores=0,failure_timeout_ms=1500)|settings).items() for w in("--set",f"{k}={x}")]
    v.run("init","--pairs",v.file("pair,base,quote,tick_size,lot_size,breaker_bps\nX-Q,X,Q,1,1,0\nY-Q,Y,Q,1,1,0\n"),"--shards",2,"--base-port",v.port,"--gateways",1,"--matching",2,*sets,*args)
    v.up(); v.issue("desk","trade","--rate",100000)
    v.issue("bank","transfer")
    v.transfers("deposit","opening",[(n,a,10**6) for n in BUSY+ODD for a in "XYQ"]); return v
def shape(a):
    return {d.name:dict(collections.Counter(f.suffix for f in d.iterdir())) for d in a.iterdir() if d.is_dir() and ("index" in d.name or "funds" in d.name)}
