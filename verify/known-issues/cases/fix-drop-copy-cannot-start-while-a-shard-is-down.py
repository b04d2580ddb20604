#!/usr/bin/env python3
"""A drop copy's first Logon gets no answer while any shard is down, also for an account that trades only on the healthy one. Its fills meanwhile never come.

Shard 1 is paused, where only account 5 has an order, whose cancel waits. The copy of account 1 logs on, and again if it is dropped. Account 1 trades on shard 0. `control` pauses nothing.
"""
import signal, sys, time
from fixlab import Cluster, NotStaged, Session, conclude, show


def scenario():
    with Cluster() as cluster:
        cluster.http("orders", dict(account=5, client_order_id=7, pair="B-Q", side="buy", price="5", quantity="1"))
        time.sleep(1)
        twins = [p for p in cluster.processes if any(s["name"] == "shard-1" for s in p["services"])]
        for p in [] if "control" in sys.argv else twins:
            cluster.signal(p, signal.SIGSTOP)
        cluster.http("cancels", dict(account=5, client_order_id=8, pair="B-Q", target_client_order_id=7))
        time.sleep(4)
        copy = Session(cluster, target="KESTREL-COPY")
        copy.connect(0, "9002=1")
        time.sleep(1)
        cluster.http("orders", dict(account=1, client_order_id=1, pair="A-Q", side="buy", price="5", quantity="1"))
        if cluster.http("orders", dict(account=2, client_order_id=1, pair="A-Q", side="sell", price="5", quantity="1"))["event"] != "accepted":
            raise NotStaged("the healthy shard does not trade")
        got = copy.drain(12 if "control" not in sys.argv else 2)
        answered = bool(got)
        for p in twins:
            cluster.signal(p, signal.SIGCONT)
        time.sleep(4)
        if copy.closed:
            copy.connect(0, "9002=1")
        got += copy.drain(3)
    print(*map(show, got), sep="\n")
    fills = sum(m.get(150) == "F" for m in got)
    return answered and fills == 1, f"expected a Logon and 1 fill; the first Logon was {'answered' if answered else 'dropped unanswered'}, and {fills} fills came"


conclude(scenario)
