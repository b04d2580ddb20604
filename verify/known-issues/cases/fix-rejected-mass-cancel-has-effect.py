#!/usr/bin/env python3
"""An OrderMassCancelRequest without Account is answered as rejected, although it has cancelled orders.

The session has one order in each of 14 accounts, and its key's rate lets 10 cancels through at once.
"""
import time

from fixlab import Cluster, Session, conclude, now, order, show


def scenario():
    accounts = range(1, 15)
    with Cluster(accounts) as cluster:
        session = Session(cluster, key=cluster.issue("firm", "--access", "trade", "--accounts", "1-14", "--rate", "5"))
        session.log_on(0)
        for account in accounts:
            session.send("D", order(f"o{account}", account, "buy", 1, 100))
            time.sleep(0.25)
        session.drain()
        session.send("q", f"11=pull|530=7|60={now()}")
        got = session.drain(1.5)
    report = next(m for m in got if m[35] == "r")
    cancelled = sum(m.get(150) == "4" for m in got)
    return cancelled == (0 if report[531] == "0" else 14), f"expected a rejection and no cancel, or 14 cancels; got {show(report)} and {cancelled} cancels"


conclude(scenario)
