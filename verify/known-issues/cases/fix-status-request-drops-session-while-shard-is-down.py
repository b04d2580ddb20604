#!/usr/bin/env python3
"""While one shard is down, one OrderMassStatusRequest gets no answer and has its session dropped every 10 s.

A cancel waits for that shard. Funds is well, and answers the read as results_pending.
Cancel on disconnect then takes the order on the other shard too.
"""
import signal
import time

from fixlab import Cluster, Session, conclude, now, order, show


def scenario():
    with Cluster() as cluster:
        session = Session(cluster)
        session.log_on(0, "9001=1000")
        session.write(session.make("D", order("a", 1, "buy", 1, 100)), session.make("D", order("b", 1, "buy", 1, 100, "B-Q")))
        session.drain()
        for process in cluster.processes:
            if process["role"] == "matching" and 0 in process["shards"]:
                cluster.signal(process, signal.SIGKILL)
        time.sleep(2)
        session.send("F", f"11=cancel|41=a|1=1|55=A-Q|60={now()}")
        session.send("AF", "584=all|585=7|1=1")
        drops, got = [], []
        for attempt in range(2):
            start = time.monotonic()
            while not session.closed and time.monotonic() - start < 15:
                got += session.drain(0.5)
            if session.closed:
                drops.append(f"after {time.monotonic() - start:.0f} s")
                time.sleep(1.5)
                session.log_on(1, "9001=1000")
        print(*map(show, got), cluster.output(cluster.gateways[0]).splitlines()[-1], sep="\n")
    cancelled = [m[11] for m in got if m.get(58) == "disconnect"]
    return not drops, f"expected a reject and a session that stays; dropped without a Logout {drops}, and cancelled on disconnect: {cancelled}"


conclude(scenario)
