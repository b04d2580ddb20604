#!/usr/bin/env python3
"""Two ClOrdIDs whose 52-bit hashes are equal are one order: the second is `duplicate_id` though never used, and its cancel ends the first.

The pair below was found by a search. `control` changes the second one's last character.
"""
import sys
from fixlab import Cluster, NotStaged, Session, conclude, now, order, show

ONE, OTHER = "ORD-9024f72a73d94", "ORD-e42613820143" + ("1" if "control" in sys.argv else "0")


def scenario():
    with Cluster() as cluster:
        session = Session(cluster)
        session.log_on(0)
        session.send("D", order(ONE, 1, "buy", 10, 50))
        session.send("D", order(OTHER, 1, "buy", 3, 40))
        session.send("F", f"11=cancel|41={OTHER}|1=1|55=A-Q|60={now()}")
        got = session.drain(1.5)
        left = [row["label"] for row in cluster.open_orders(1)]
    print(*map(show, got), sep="\n")
    if not any(m.get(11) == ONE and m[150] == "0" for m in got):
        raise NotStaged("the first order was not placed")
    return left == [ONE], f"expected {ONE} to rest after {OTHER} was placed and cancelled; got {left}"


conclude(scenario)
