#!/usr/bin/env python3
"""A FIX cancel ends another session's order if its OrigClOrdID only shares that order's 52-bit hash.

With `control` the session that placed the order sends the cancel, and it is rejected.
"""
import sys

from fixlab import Cluster, NotStaged, Session, conclude, now, order, show


def scenario():
    with Cluster() as cluster:
        placer, other = Session(cluster), Session(cluster, "OTHER")
        placer.log_on(0)
        other.log_on(0)
        placer.send("D", order("ORD-9024f72a73d94", 1, "buy", 1, 50))
        if not placer.drain(2):
            raise NotStaged("the order got no report")
        firm = placer if "control" in sys.argv else other
        firm.send("F", f"11=c|41=ORD-e426138201430|1=1|55=A-Q|60={now()}")
        answers = [show(m) for m in firm.drain(3)]
        return bool(cluster.open_orders(1)), f"expected the order to rest; the cancel got {answers}"


conclude(scenario)
