#!/usr/bin/python3
"""Random order types with short expiries, and a renewed timer, through a roll from 0.7.0 and finalize. Then the audit, and fills against expiry times."""
from partitioned import *
import random, itertools, collections
ids=itertools.count(1); sent={}; stop=False; tally=collections.Counter(); timer=[]
def tryapi(*a,**k):
    for g in random.sample([0,1],2):
        try: return api(*a,gateway=g,**k)
        except Exception as e: pass
    return {"http":0}
def trader():
    mine=[]
    while not stop:
        a=random.randint(1,6); i=next(ids); side=random.choice(["buy","sell"]); s=1 if side=="sell" else -1
        p=100+random.randint(-4,4); q=random.randint(1,6); pair=random.choice(["X-Q","Y-Q"]); k=random.choice("lllliooosfbmrrrr")
        o=order(a,i,side,p,q,pair,self_trade=random.choice(["cancel_taker","cancel_maker","cancel_both"])); path="orders"
        if k in "lios" and random.random()<.8: o["expires_at"]=int((time.time()+random.random()*1.5)*1e6)
        if k=="i": o.update(quantity=str(q+4),display_quantity="2")
        if k=="o": o.update(type="oco",price=str(100+s*random.randint(2,6)),stop_price=str(100-s*random.randint(0,2)),stop_limit_price=str(100-s*random.randint(-1,3)))
        if k=="s": o.update(type="stop_limit",stop_price=str(100-s*random.randint(0,3)))
        if k=="f": o.update(tif="fok")
        if k=="b": o.update(side="buy",type="market",max_spend=str(q*100)); del o["price"],o["quantity"]
        if k=="m": o.update(tif="ioc")
        if k=="r":
            if not mine: continue
            t=random.choice(mine[-6:]); path="replaces"
            o=dict(account=t["account"],client_order_id=i,pair=t["pair"],target_client_order_id=t["client_order_id"],price=str(p),quantity=str(q+2))
            if random.random()<.4: o.update({f:t[f] for f in("expires_at","self_trade","stop_price") if f in t})
        elif k in "lios": mine.append(o)
        sent[o["account"],i]=o
        r=tryapi(path,o); tally[r["http"],r.get("reason") or r.get("error")]+=1
        time.sleep(.02)
def renewer(acct):
    g=saved("cancel-after",dict(account=acct,timeout_ms=6000,generation=0)); say(g); place(acct,1,"buy",1,1)
    while not stop:
        r=tryapi("renew-timer",dict(account=acct,generation=g["generation"])); tally["renew",r["http"],r.get("state"),r.get("running")]+=1; time.sleep(.3)
def scenario():
    global stop
    subprocess.run([os.environ["KESTREL_0_7_0"], *map(str, ["up", "--dir", folder, "--pairs", file("p.csv",TWO_PAIRS), "--partitions", 2, "--shards", 2, "--matching", 2, "--gateways", 2,
                    "--base-port", BASE + 10, "--set", "own_cores=0", "--set", "failure_timeout_ms=600"])], check=True, capture_output=True)
    gateways[:] = [p["endpoints"]["http"].split("//")[1] for p in processes() if p["role"] == "gateway"]
    deposit(range(1,9),amount=10**8)
    kestrel("account","join","--help",must=False) if 0 else 0
    kestrel("pair","protect","Y-Q","--breaker-bps",400,"--breaker-window-ms",2000,"--breaker-pause-ms",700)
    ts=[threading.Thread(target=trader,daemon=True) for _ in range(4)]+[threading.Thread(target=renewer,args=(a,),daemon=True) for a in(7,8)]
    [t.start() for t in ts]
    say(kestrel("restart",limit=300).said[:30]); time.sleep(5)
    say(kestrel("upgrade","finalize").said); fin=time.time()*1e6; time.sleep(30)
    say("guarded:",status(7,1)["state"],status(8,1)["state"]); stop=True; [t.join() for t in ts]
    say(dict(tally)); tr=table("trades"); late=[]
    for t in tr:
        for w in("maker","taker"):
            o=sent.get((int(t[w+"_account"]),int(t.get(w+"_client_order_id") or t.get(w+"_order_id") or t[w+"_order"])),{})
            if o.get("expires_at",1<<62)<=int(t["time_us"]): late.append((int(t["time_us"])>fin,o,t))
    say(len(tr),"trades; late",late[:3]); say(failures()[:5]); d=kestrel("audit",must=False); say(d.returncode,d.said)
    return 0,""
conclude(scenario,480)
