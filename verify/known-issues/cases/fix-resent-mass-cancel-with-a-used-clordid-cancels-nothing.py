#!/usr/bin/env python3
"""With two partitions, a FIX mass cancel that reuses a ClOrdID and first arrives as a resend is called accepted, and cancels nothing.

The firm's kill switch always uses the ClOrdID KILL. Its gateway is killed, so the second one comes with PossDupFlag.
A clean Logout in place of the kill shows it too. With `control` there is one partition, and the mass cancel is `duplicate_id`.
"""
import signal
import sys

from fixlab import Cluster, NotStaged, Session, conclude, now, order, show


def scenario():
    with Cluster(options=["--partitions", 1 if "control" in sys.argv else 2]) as cluster:
        firm = Session(cluster)
        firm.log_on(0)
        firm.send("D", order("first", 1, "buy", 1, 50))
        firm.send("q", f"11=KILL|1=1|530=7|60={now()}")
        firm.drain(2)
        firm.send("D", order("second", 1, "buy", 1, 50))
        firm.drain(2)
        if len(cluster.open_orders(1)) != 1:
            raise NotStaged("the second order does not rest alone")
        cluster.signal(cluster.gateways[0], signal.SIGKILL)
        firm.make("q", f"11=KILL|1=1|530=7|60={now()}")
        firm.log_on(1)
        reports = [m for m in firm.drain(3) if m[35] == "r"]
        if len(reports) != 1:
            raise NotStaged(f"{len(reports)} OrderMassCancelReports")
        left = len(cluster.open_orders(1))
    return reports[0][531] == "0" or not left, f"expected a rejection, or no order; got {show(reports[0])}, and {left} open"


conclude(scenario)
