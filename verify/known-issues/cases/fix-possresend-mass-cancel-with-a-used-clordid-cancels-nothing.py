#!/usr/bin/env python3
"""A new FIX mass cancel that has PossResend and a used ClOrdID is answered as accepted, and cancels nothing.

It cannot be told from a resend of the first. `control` leaves PossResend out, and gets `duplicate_id`.
"""
import sys

from fixlab import Cluster, NotStaged, Session, conclude, now, order, show


def scenario():
    with Cluster() as cluster:
        firm = Session(cluster)
        firm.log_on(0)
        firm.send("D", order("first", 1, "buy", 1, 50))
        firm.send("q", f"11=KILL|1=1|530=7|60={now()}")
        firm.drain(2)
        firm.send("D", order("second", 1, "buy", 1, 50))
        firm.drain(2)
        if len(cluster.open_orders(1)) != 1:
            raise NotStaged("the second order does not rest alone")
        firm.send("q", ("" if "control" in sys.argv else "97=Y|") + f"11=KILL|1=1|530=7|60={now()}")
        reports = [m for m in firm.drain(3) if m[35] == "r"]
        if len(reports) != 1:
            raise NotStaged(f"{len(reports)} OrderMassCancelReports")
        left = len(cluster.open_orders(1))
    return reports[0][531] == "0" or not left, f"expected a rejection, or no order; got {show(reports[0])}, and {left} open"


conclude(scenario)
