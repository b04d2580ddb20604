#!/usr/bin/env python3
"""A FIX replace with the wrong Side, or with post only, is applied and trades if another session placed the order.

Two bids at 40 are moved to 60, one as a "sell" and one as post only, and both buy at 55.
With `control` the session that placed them sends the replaces, and gets Rejects.
"""
import sys

from fixlab import Cluster, NotStaged, Session, conclude, order, replace

WRONG = {1: "54=2", 2: "18=6"}


def scenario():
    with Cluster() as cluster:
        cluster.http("orders", dict(account=3, client_order_id=1, pair="A-Q", side="sell", price="55", quantity="2"))
        placer, other = Session(cluster), Session(cluster, "OTHER")
        placer.log_on(0)
        other.log_on(0)
        for account in WRONG:
            placer.send("D", order("bid", account, "buy", 1, 40))
        if [m.get(150) for m in placer.drain(2)] != ["0", "0"]:
            raise NotStaged("the bids were not placed")
        firm = placer if "control" in sys.argv else other
        for account, field in WRONG.items():
            firm.send("G", replace("change", "bid", account, 1, 60) + "|" + field)
        if not firm.drain(3):
            raise NotStaged("the replaces got no answer")
        traded = [field for account, field in WRONG.items() if not cluster.open_orders(account)]
    return not traded, f"expected both replaces to be turned down; these traded: {traded}"


conclude(scenario)
