#!/usr/bin/env python3
"""After the partition that stores a FIX session was away, an OrderCancelReject has a hash for OrigClOrdID.

Six sessions, some stored in the paused partition, each send an order and then its cancel. They lose their connections, and
log on again when the partition is back. `control` pauses nothing.
"""
import signal
import sys
import time

from fixlab import Cluster, NotStaged, Session, conclude, now, order


def scenario():
    with Cluster(range(1, 14), ["--partitions", 2]) as cluster:
        firms = {account: Session(cluster, f"F{account}") for account in range(2, 14, 2)}
        for account, firm in firms.items():
            firm.log_on(0, f"9002={account}")
            firm.send("D", order("first", account, "buy", 1, 50))
            firm.drain(1)
        members = [] if "control" in sys.argv else [p for p in cluster.processes if p["role"] == "funds"][3:]
        for member in members:
            cluster.signal(member, signal.SIGSTOP)
        for account, firm in firms.items():
            firm.send("D", order("bid", account, "buy", 1, 50))
        time.sleep(0.5)
        for account, firm in firms.items():
            firm.send("F", f"11=late|41=bid|1={account}|55=A-Q|60={now()}")
        time.sleep(12)
        got = [m for firm in firms.values() for m in firm.drain(0.1)]
        for firm in firms.values():
            firm.link.close()
        for member in members:
            cluster.signal(member, signal.SIGCONT)
        time.sleep(4)
        for account, firm in firms.items():
            firm.log_on(1, f"9002={account}")
            got += firm.drain(1)
    names = [m[41] for m in got if m.get(11) == "late"]
    if not names:
        raise NotStaged("no cancel was answered")
    return set(names) == {"bid"}, f"expected every OrigClOrdID to be bid; got {names}"


conclude(scenario)
