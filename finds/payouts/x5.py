from site_rig import *
import threading, random, collections
with scratch(200) as top:
    W=top/"witness"
    v = Site(top / "old").create("--witness", W, "--partitions", 2).fund(8)
    key = v.issue("custody", "transfer")
    v.run("backup", "--to", top / "backup")
    log={}; stop=False
    def client(c):
        n=0
        while not stop:
            n+=1; a=(f"w{c}-{n}", random.randint(1,9), random.choice([1,2,3,2*10**6]))
            for _ in range(20):
                s,b=v.withdraw(*a,key=key)
                if s in(200,422): break
                time.sleep(.3)
            log[a]=(s,b.get("error"))
    ts=[threading.Thread(target=client,args=(c,)) for c in range(6)]
    [t.start() for t in ts]
    recs=lambda: sorted(W.rglob("*.record"),key=lambda f:int(f.stem))
    for i in range(8):
        time.sleep(2.5); r=recs()
        if len(r)>4: f=random.choice([r[-2],r[-3],random.choice(r[:-1])]); f.unlink(); say("lost",f.name,"of",r[-1].name)
        if i==2: v.kill("funds-0","funds-3")
        if i==5: v.run("up")
    stop=True; [t.join() for t in ts]
    time.sleep(4); r=recs(); say(len(r),r[-1].name,collections.Counter(log.values()))
    say(v.withdraw("last",1,1,key=key))
    p=v.custody(key).paid; say(len(p))
    for n in range(6): print(n,[l[11:230] for l in v.notes(f"funds-{n}").splitlines() if "witness" in l or "payout" in l][-4:])
    v.kill()
    v = Site(top/"new"); v.restore(top/"backup","--no-archive","--keep-keys","custody"); v.run("up")
    v.run("venue rebook")
    v.transfer("deposit","more",[(n,"USD",10**9) for n in range(1,10)])
    v.run("venue open")
    from concurrent.futures import ThreadPoolExecutor as T
    again=dict(zip(log,T(8).map(lambda a:v.withdraw(*a,key=key),log)))
    say("differ",[(a,log[a],x) for a,x in again.items() if (x[0],x[1].get("error"))!=log[a] or x[0]==200 and not x[1]["repeated"]][:5])
    say(v.custody(key).paid[:5])
