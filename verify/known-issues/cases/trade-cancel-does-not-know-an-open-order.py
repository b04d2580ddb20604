#!/usr/bin/env python3
"""A FIX trade cancel says that it does not know an open order, if the trade lies further back than the key's rate pays for.

The order has filled 500 times before a drop copy starts, and its first trade is reversed. `control` gives the key the default rate.
"""
import sys
import tomllib

from fixlab import Cluster, NotStaged, Session, conclude, show

HEAD = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"


def scenario():
    with Cluster() as cluster:
        orders = cluster.folder / "orders.csv"
        orders.write_text(HEAD + "0,1,new,7,A-Q,buy,limit,gtc,10,600,\n")
        cluster.run("send", "--file", orders)
        orders.write_text(HEAD + "".join(f"0,2,new,{n},A-Q,sell,limit,ioc,10,1,\n" for n in range(1, 501)))
        cluster.run("send", "--file", orders)
        rate = 10_000 if "control" in sys.argv else 20
        cluster.run("key", "issue", "firm", "--access", "trade", "--accounts", "1-9", "--rate", rate)
        key = "firm", tomllib.loads(next(cluster.dir.rglob("firm.toml")).read_text())["secret"]
        copy = Session(cluster, key=key, target="KESTREL-COPY")
        copy.log_on(0, "9002=1")
        cluster.run("reverse", "--pair", "A-Q", "--trade", 1)
        reports = [m for m in copy.drain(3) if m.get(150) == "H"]
    if not reports:
        raise NotStaged("no trade cancel came")
    return reports[0][151] == "100", f"expected a LeavesQty of 100; got {show(reports[0])}"


conclude(scenario)
