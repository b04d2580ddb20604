#!/usr/bin/python3
from partitioned import *
from concurrent.futures import ThreadPoolExecutor
def scenario():
    start(failure_timeout_ms=int(os.environ.get("FT",400)))
    deposit([1, 2, 3, 4])
    pool=ThreadPoolExecutor(20); bad=0
    for n,(part,who,stop) in enumerate([(0,"all","halt"),(0,"all","revoke"),(1,"all","halt"),(0,"all","freeze"),(0,"followers","halt")]):
        key=f"bank{n}"; acct=2-part
        kestrel("key","issue",key,"--access","transfer","--accounts","all")
        w=lambda ref,amt: api("withdrawals",dict(reference=f"{ref}{n}",account=acct,asset="Q",amount=str(amt)),key=key)
        until(lambda: w("warm",1)["http"]==200,"warm")
        before=saved(f"balances?account={acct}")
        ms=members(part)
        pause(ms if who=="all" else [m for m in ms if not m["leader"]])
        time.sleep(0.05 if who=="all" else 2)
        f1=pool.submit(w,"early",100)
        f3=pool.submit(api,"orders",order(acct,100+n,"buy",1,1,pair="Y-Q"))
        d=kestrel(*{"halt":("venue","halt"),"revoke":("key","revoke",key),"freeze":("account","freeze",acct)}[stop],must=False)
        say(part,who,stop,d.returncode,d.said)
        f2=pool.submit(w,"late",10000)
        time.sleep(.3); t=time.time(); resume()
        for f in f1,f2,f3:
            try: say("  ",f.result())
            except Exception as e: say("  ",e)
        time.sleep(2)
        say("  ",[b for b in before["balances"] if b["asset"]=="Q"],[b for b in saved(f"balances?account={acct}")["balances"] if b["asset"]=="Q"], t, api(f"status?account={acct}&client_order_id={100+n}"))
        if stop=="halt": kestrel("venue","open")
        if stop=="freeze": kestrel("account","unfreeze",acct)
    say(kestrel("operations").stdout); say(failures())
    return 0,""
conclude(scenario)
