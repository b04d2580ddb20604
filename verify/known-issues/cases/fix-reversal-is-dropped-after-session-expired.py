#!/usr/bin/env python3
"""A FIX session that had a fill is never told of the trade's reversal, if the venue has dropped the idle session in between.

The firm has a fill, confirms all and logs out. Its key uses 4,100 other SenderCompIDs. It logs on again with a reset, as it does each day, and while it is
logged on an operator reverses the trade. docs/fix.md promises a trade cancel, with `own=unknown`. With `control` the key uses only 100 others.
"""
import sys, time
from fixlab import Cluster, NotStaged, Session, conclude, order, show

CONTROL = "control" in sys.argv


def scenario():
    with Cluster(failure_timeout_ms=1500) as cluster:
        session = Session(cluster)
        session.log_on(0, "9002=1|141=Y")
        cluster.http("orders", dict(account=2, client_order_id=1, pair="A-Q", side="sell", price="50", quantity="10"))
        session.send("D", order("bid", 1, "buy", 10, 50))
        if not any(m.get(150) == "F" for m in session.drain()):
            raise NotStaged("no trade was made")
        session.send("5")
        session.drain()
        time.sleep(2)
        for batch in range(1 if CONTROL else 41):
            crowd = [Session(cluster, f"RUN-{batch}-{n}") for n in range(100)]
            for n, each in enumerate(crowd):
                each.connect(n % 2, "9002=3")
            for each in crowd:
                each.take(15)
                each.send("5")
            for each in crowd:
                each.take(15)
                each.link.close()
        session.log_on(1, "9002=1|141=Y")
        cluster.run("reverse", "--pair", "A-Q", "--trade", 1)
        session.send("1", "112=sync")
        got = session.drain(3)
        print(*map(show, got), sep="\n")
        if not any(m.get(112) == "sync" for m in got) or not cluster.http("fills?account=1")["fills"][0].get("reversed"):
            raise NotStaged("no answer to the sync, or no reversal")
    told = sum(m.get(150) == "H" for m in got)
    return told == 1, f"expected 1 trade cancel; got {told}"


conclude(scenario, 400)
