#!/usr/bin/env python3
"""An OrderCancelReject says that an order which is about to rest was Rejected (OrdStatus 8, OrderID NONE).

An order is followed at once by a replace, as the manual allows, and the replace is turned down. The order itself is accepted,
rests and is filled. `control` waits for the New report before the replace.
"""
import sys

from fixlab import Cluster, NotStaged, Session, conclude, order, replace, show

CONTROL = "control" in sys.argv


def scenario():
    with Cluster() as cluster:
        session, got = Session(cluster), []
        session.log_on(0)
        frames = session.make("D", order("first", 1, "buy", 10, 50)), session.make("G", replace("second", "first", 1, 10, "50.5"))
        for burst in [frames[:1], frames[1:]] if CONTROL else [frames]:
            session.write(*burst)
            got += session.drain()
        session.send("D", order("other-side", 2, "sell", 10, 50))
        got += session.drain()
    print(*map(show, got), sep="\n")
    rejects = [m for m in got if m[35] == "9"]
    if len(rejects) != 1 or not any(m.get(11) == "first" and m.get(39) == "2" for m in got):
        raise NotStaged("the replace was not turned down, or the order was not filled")
    return rejects[0][39] != "8", (f"expected OrdStatus 0 or A in the OrderCancelReject of an order that then rested and filled; "
                                   f"got OrdStatus {rejects[0][39]}, OrderID {rejects[0][37]}")


conclude(scenario)
