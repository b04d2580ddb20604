#!/usr/bin/env python3
"""A FIX trade cancel has the terms of a later order with the same id, pair and side, if the session saw neither order placed.

Order 7 buys 1 and ends. A later order 7 for 50 has a fill too, and then a drop copy starts. `control` gives the later order the id 8.
"""
import sys

from fixlab import Cluster, NotStaged, Session, conclude, show

HEAD = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"


def scenario():
    with Cluster() as cluster:
        orders = cluster.folder / "orders.csv"
        for bid, quantity in (7, 1), (8 if "control" in sys.argv else 7, 50):
            orders.write_text(HEAD + f"0,1,new,{bid},A-Q,buy,limit,gtc,10,{quantity},\n1,2,new,{quantity},A-Q,sell,limit,ioc,10,1,\n")
            cluster.run("send", "--file", orders)
        copy = Session(cluster, target="KESTREL-COPY")
        copy.log_on(0, "9002=1")
        cluster.run("reverse", "--pair", "A-Q", "--trade", 1)
        reports = [m for m in copy.drain(3) if m.get(150) == "H"]
    if not reports:
        raise NotStaged("no trade cancel came")
    return reports[0][151] == "0", f"expected an order that has ended; got {show(reports[0])}"


conclude(scenario)
