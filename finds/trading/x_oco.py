#!/usr/bin/python3
from partitioned import *
import itertools
n=itertools.count(100)
def rep(a,t,pair="X-Q",**k):
    i=next(n); r=api("replaces",dict(account=a,client_order_id=i,pair=pair,target_client_order_id=t,**{x:(v if x=="expires_at" else str(v)) for x,v in k.items()}))
    o=status(a,t); say("  replace",k,"->",r["http"],r.get("message") or status(a,i).get("reason"),{x:o.get(x) for x in("state","price","total","filled","stop_price","reason")})
def trade(p,pair="X-Q"): place(3,next(n),"sell",p,1,pair); place(4,next(n),"buy",p,1,pair)
def scenario():
    start(partitions=1); deposit(range(1,6))
    trade(100); e=int((time.time()+300)*1e6)
    place(1,1,"buy",90,5,type="oco",stop_price="104",stop_limit_price="105",expires_at=e,self_trade="cancel_maker")
    rep(1,1,price=91,quantity=5,expires_at=e,self_trade="cancel_maker",tif="gtc")
    place(3,next(n),"sell",91,2); place(4,next(n),"buy",104,1); place(3,next(n),"sell",104,1); say("triggered",status(1,1))
    rep(1,1,price=91,quantity=4); rep(1,1,price=91,quantity=2); rep(1,1,price=103,quantity=5); rep(1,1,price=105,quantity=4); rep(1,1,price=106,quantity=6); rep(1,1,price=92,quantity=6)
    kestrel("pair","state","X-Q","auction"); rep(1,1,price=92,quantity=6); rep(1,1,price=107,quantity=6); kestrel("pair","state","X-Q","open"); rep(1,1,price=92,quantity=6)
    kestrel("down"); kestrel("up"); saved("orders?account=1"); rep(1,1,price=92,quantity=6,expires_at=e);  rep(1,1,price=104,quantity=6,expires_at=e); rep(1,1,price=104,quantity=6,expires_at=e+1)
    say("ended targets"); e=int((time.time()+1)*1e6)
    place(2,1,"buy",50,1,expires_at=e,self_trade="cancel_both"); rep(2,1,price=51,quantity=1,expires_at=e,self_trade="cancel_both"); time.sleep(2); rep(2,1,price=52,quantity=1,expires_at=e,self_trade="cancel_both")
    place(2,2,"buy",120,1,type="stop_limit",stop_price="119",tif="fok"); rep(2,2,price=121,quantity=1,tif="fok");rep(2,2,price=121,quantity=1,tif="ioc")
    place(2,3,"buy",50,1,tif="post_only"); rep(2,3,price=51,quantity=1,tif="post_only"); rep(2,3,price=52,quantity=1,tif="gtc")
    say(failures()); return 0,""
conclude(scenario)
