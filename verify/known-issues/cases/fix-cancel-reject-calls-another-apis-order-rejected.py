#!/usr/bin/env python3
"""An OrderCancelReject has OrdStatus 8, Rejected, for a live order that another API placed.

The replace is off the tick, so it never reaches the book, and the session knows only its own orders.
"""
from fixlab import Cluster, NotStaged, Session, conclude, replace


def scenario():
    with Cluster() as cluster:
        cluster.http("orders", dict(account=1, client_order_id=7, pair="A-Q", side="buy", price="50", quantity="10"))
        session = Session(cluster)
        session.log_on(0)
        session.send("G", replace("change", 7, 1, 10, "50.5"))
        rejects = [m for m in session.drain(2) if m[35] == "9"]
        if len(rejects) != 1 or not cluster.open_orders(1):
            raise NotStaged("the replace was not turned down, or the order does not rest")
    return rejects[0][39] == "0", f"expected OrdStatus 0; got {rejects[0][39]}"


conclude(scenario)
