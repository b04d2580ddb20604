#!/usr/bin/env python3
"""An OrderCancelReject that comes after a reconnect has a number that the firm never sent in OrigClOrdID.

A cancel of a filled order is accepted while the shard is paused for a moment, and the connection drops before its result.
`control` keeps the connection.
"""
import signal
import sys
import time

from fixlab import Cluster, NotStaged, Session, conclude, now, order, show

CONTROL = "control" in sys.argv


def scenario():
    with Cluster() as cluster:
        session = Session(cluster)
        session.log_on(0)
        session.send("D", order("bid", 1, "buy", 10, 50))
        session.send("D", order("ask", 2, "sell", 10, 50))
        got = session.drain()
        matching = [p for p in cluster.processes if p["role"] == "matching"]
        for process in matching:
            cluster.signal(process, signal.SIGSTOP)
        session.send("F", f"11=pull|41=bid|1=1|55=A-Q|60={now()}")
        time.sleep(0.3)
        if not CONTROL:
            session.link.close()
            time.sleep(1.5)
        for process in matching:
            cluster.signal(process, signal.SIGCONT)
        if not CONTROL:
            session.log_on(1)
        got += session.drain(2)
    print(*map(show, got), sep="\n")
    rejects = [m for m in got if m[35] == "9"]
    if len(rejects) != 1:
        raise NotStaged("the cancel got no OrderCancelReject")
    return rejects[0][41] == "bid", f"expected OrigClOrdID bid; got {rejects[0][41]}"


conclude(scenario)
