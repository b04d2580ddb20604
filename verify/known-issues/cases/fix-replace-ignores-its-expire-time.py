#!/usr/bin/env python3
"""A replace with TimeInForce 6 and an ExpireTime is answered Replaced, and the order then trades after that time.

The venue cannot change an expiry. docs/controls.md has an expiry on a replace rejected as `bad_time`, and docs/fix.md has a Reject for fields that
ask for what it cannot do. With `control` the ExpireTime is on the order itself.
"""
import sys
import time
from datetime import datetime, timedelta, timezone

from fixlab import Cluster, NotStaged, Session, conclude, order, replace, show

CONTROL = "control" in sys.argv


def scenario():
    with Cluster() as cluster:
        session = Session(cluster)
        session.log_on(0)
        expiry = "|59=6|126=" + (datetime.now(timezone.utc) + timedelta(seconds=4)).strftime("%Y%m%d-%H:%M:%S")
        session.send("D", order("first", 1, "buy", 10, 50) + (expiry if CONTROL else ""))
        got = session.drain()
        session.send("G", replace("second", "first", 1, 10, 51) + expiry)
        time.sleep(6)
        session.send("D", order("ask", 2, "sell", 10, 51))
        got += session.drain()
    print(*map(show, got), sep="\n")
    if not any(m.get(11) == "ask" for m in got):
        raise NotStaged("the sell got no answer")
    kinds = [m.get(150) for m in got if m.get(11) == "second"]
    return "F" not in kinds, f"expected the replace turned down, or no fill after its ExpireTime; got the ExecTypes {kinds}"


conclude(scenario)
