#!/usr/bin/env python3
"""While one replace waits for a shard that is down, 65,536 refusals make the session deaf, also to cancels on a healthy shard.

Both twins of one shard are stopped just before a replace that locks more money. The firm retries its orders for that shard, which are
refused as they should be. Its cancel on the other shard should still work, and its Heartbeats should count. With `control` a cancel waits in place of the replace.
"""
import signal
import sys
import time

from fixlab import Cluster, NotStaged, Session, conclude, now, order, replace, show

CONTROL = "control" in sys.argv


def scenario():
    with Cluster(options=["--matching", 4], replace_twin_ms=600000) as cluster:
        session = Session(cluster)
        session.log_on(0)
        session.send("D", order("sick", 1, "buy", 10, 50))
        session.send("D", order("well", 2, "buy", 10, 50, "B-Q"))
        session.drain()
        twins = [p for p in cluster.processes if p["role"] == "matching" and "shard-0" in str(p)]
        if len(twins) != 2:
            raise NotStaged(f"shard 0 has no twins of its own: {cluster.processes}")
        for process in twins:
            cluster.signal(process, signal.SIGSTOP)
        if CONTROL:
            session.send("F", f"11=change|41=sick|1=1|55=A-Q|60={now()}")
        else:
            session.send("G", replace("change", "sick", 1, 10, 51))
        if session.drain(4):
            raise NotStaged("the request did not wait")
        refused = 0
        for batch in range(66):
            session.write(*(session.make("D", order(f"{batch}-{n}", 1, "buy", 1, 50)) for n in range(1000)))
            refused += sum(m.get(150) == "8" for m in session.drain(0.1))
        refused += sum(m.get(150) == "8" for m in session.drain(2))
        if refused < 60000:
            raise NotStaged(f"only {refused} orders were refused")
        session.send("F", f"11=pull|41=well|1=2|55=B-Q|60={now()}")
        got, deadline = [], time.monotonic() + 80
        while time.monotonic() < deadline and not session.closed and not any(m.get(11) == "pull" for m in got):
            session.send("0")
            got += session.drain(1)
        left = cluster.open_orders(2)
    print(*map(show, got), sep="\n")
    return not left, (f"expected the cancel on the healthy shard to work after {refused} refusals; got {len(left)} order still open, "
                      f"the answers {[m[35] for m in got if m.get(11) == 'pull']} and the Logouts {[m.get(58) for m in got if m[35] == '5']}")


conclude(scenario)
