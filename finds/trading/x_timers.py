#!/usr/bin/python3
from partitioned import *
import itertools
n=itertools.count(100); T={1:300,2:300,3:1000,4:1000,5:6000,6:6000,7:6000,8:6000}
def scenario():
    start(); deposit(range(1,12)); known=processes(); S={}
    watch=Stream("accounts=1-11")
    for a,t in T.items():
        S[a]=Stream(f"accounts={a}"); r=S[a].call("cancel_on_disconnect",account=a,timeout_ms=t)
    say(r); live={}
    def arm():
        for a in T:
            if a not in live: live[a]=next(n); place(a,live[a],"buy",1,1)
    def look(what,t0):
        time.sleep(2); saved("orders?account=1"); saved("orders?account=2"); out={}
        for a in list(live):
            if d:=watch.of(live[a],"done"): out[a]=(T.get(a),d[0].get("removal") or d[0]["reason"],round(d[0]["time_us"]/1e6-t0,2)); del live[a]
        say(what,"ended:",out); time.sleep(1); arm()
    arm(); t=time.time(); time.sleep(3); look("nothing",t)
    o=members(ORDER_LOG,known); p1=members(1,known); p0=members(0,known)
    t=time.time(); pause([leader(ORDER_LOG,known)]); time.sleep(3); resume(); look("order log's leader paused 3",t)
    t=time.time(); pause(o); time.sleep(7); resume(); look("order log paused 7",t)
    t=time.time()
    for _ in range(3): pause(p1); time.sleep(3); resume(); time.sleep(2.5)
    look("p1 3 s, three times",t)
    t=time.time(); pause(p0+p1); time.sleep(8); resume(); look("both partitions 8",t)
    t=time.time(); pause(p0); time.sleep(3); pause(p1); resume(p0); time.sleep(3); resume(); look("p0 3, then p1 3",t)
    t=time.time(); pause(p0+p1+o); time.sleep(8); resume(); look("all funds 8",t)
    t=time.time(); pause(o); time.sleep(1); S[7].drop(); S[8].drop(); del T[7],T[8]; time.sleep(8); resume(); look("order log 9, clients 7 and 8 die at 1",t)
    t=time.time(); pause(p0); time.sleep(8); resume(); look("p0 8",t)
    say(failures()); return 0,""
conclude(scenario)
