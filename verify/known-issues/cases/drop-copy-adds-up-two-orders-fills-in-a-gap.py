#!/usr/bin/env python3
"""A drop copy adds an earlier order's fills to a missed fill's CumQty, if the id passed to another order in its gap.

Order 5 has 3 filled. While the drop copy is away it is cancelled, and a new order 5 fills 2. `control` gives that one the id 6.
"""
import sys
import time

from fixlab import Cluster, NotStaged, Session, conclude, show

HEAD = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"
SHORT_LOGS = dict(segment_bytes=1 << 20, shard_replay_bytes=1 << 20, snapshot_interval_ms=3000, resume_grace_ms=1000)


def send(cluster, *rows):
    orders = cluster.folder / "orders.csv"
    orders.write_text(HEAD + "".join(f"0,{row}\n" for row in rows))
    cluster.run("send", "--file", orders, "--speed", "max")


def scenario():
    with Cluster(**SHORT_LOGS) as cluster:
        copy = Session(cluster, target="KESTREL-COPY")
        copy.log_on(0, "9002=1")
        send(cluster, "1,new,5,A-Q,sell,limit,gtc,100,10,", "2,new,1,A-Q,buy,limit,ioc,100,3,")
        copy.drain(2)
        copy.link.close()
        send(cluster, "1,cancel,7,A-Q,,,,,,5")
        send(cluster, f"1,new,{6 if 'control' in sys.argv else 5},A-Q,sell,limit,gtc,200,10,", "2,new,2,A-Q,buy,limit,ioc,200,2,")
        for turn in 1, 2, 3:
            send(cluster, *(f"3,new,{turn * 10**6 + n},A-Q,buy,limit,ioc,1,1," for n in range(70_000)))
            time.sleep(4)
        copy.log_on(1, "9002=1")
        missed = [m for m in copy.drain(5) if m.get(58) == "missed"]
    if not missed:
        raise NotStaged("there was no gap")
    return missed[0][14] == "2", f"expected a CumQty of 2; got {show(missed[0])}"


conclude(scenario)
