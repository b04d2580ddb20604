#!/usr/bin/env python3
"""After a reset, a trade cancel says that a filled order is Canceled, and has no ClOrdID. Another session is told that of an order which is still open.

One session has a filled order, and another an order that is partly filled. Both reset their numbers, as many firms do each day, and an operator
reverses the trade. The manual lets CumQty and LeavesQty be 0 for an order that has ended, and no more. `control` leaves the resets out.
"""
import sys

from fixlab import Cluster, NotStaged, Session, conclude, order, show

CONTROL = "control" in sys.argv


def scenario():
    with Cluster() as cluster:
        maker, taker = Session(cluster, "MAKER"), Session(cluster, "TAKER")
        maker.log_on(0)
        taker.log_on(0)
        maker.send("D", order("bid", 1, "buy", 10, 50))
        names = {maker.drain()[0][37]: "open"}
        taker.send("D", order("ask", 2, "sell", 4, 50))
        names[taker.drain()[0][37]] = "filled"
        for session in maker, taker:
            session.drain()
            session.send("5")
            session.drain()
            session.log_on(0, "" if CONTROL else "141=Y")
        cluster.run("reverse", "--pair", "A-Q", "--trade", 1)
        got = [m for m in maker.drain(2) + taker.drain(2) if m.get(150) == "H"]
    print(*map(show, got), sep="\n")
    if len(got) < 2:
        raise NotStaged("the trade cancels did not come")
    told = sorted({(names[m[37]], m[39]) for m in got})
    return told == [("filled", "2"), ("open", "1")], f"expected OrdStatus 2 for the filled order and 1 for the open one; got {told}"


conclude(scenario)
