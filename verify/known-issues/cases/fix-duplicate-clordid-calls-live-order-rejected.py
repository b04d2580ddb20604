#!/usr/bin/env python3
"""A second NewOrderSingle under a live order's ClOrdID gets OrdStatus Rejected, CumQty 0 and LeavesQty 0 under that ClOrdID. The order then fills.

FIX 4.4's order state matrix F.1.a (a duplicate ClOrdID) has ExecType Rejected with the *live* order's OrdStatus and quantities, since an engine keys orders by
ClOrdID. `control` gives the second order another ClOrdID.
"""
import sys
from fixlab import Cluster, NotStaged, Session, conclude, order, show


def scenario():
    with Cluster() as cluster:
        session = Session(cluster)
        session.log_on(0)
        session.send("D", order("bid", 1, "buy", 10, 50))
        got = session.drain()
        cluster.http("orders", dict(account=2, client_order_id=1, pair="A-Q", side="sell", price="50", quantity="4"))
        got += session.drain()
        session.send("D", order("other" if "control" in sys.argv else "bid", 1, "buy", 10, 40))
        got += session.drain()
        cluster.http("orders", dict(account=2, client_order_id=2, pair="A-Q", side="sell", price="50", quantity="6"))
        got += session.drain()
    print(*map(show, got), sep="\n")
    told = [(m[39], m[14]) for m in got if m.get(11) == "bid"]
    if ("2", "10") not in told:
        raise NotStaged("the order was not filled")
    return all(status != "8" for status, _ in told), f"expected no OrdStatus 8 for an order that lives; its (OrdStatus, CumQty) were {told}"


conclude(scenario)
