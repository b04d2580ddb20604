#!/usr/bin/env python3
"""A FIX replace with an ExpireTime is answered Replaced if another session placed the order, and the order then trades after that time.

The venue cannot change an expiry, so the replace should be `bad_time`. With `control` one session sends both.
"""
import sys
import time
from datetime import datetime, timedelta, timezone

from fixlab import Cluster, NotStaged, Session, conclude, order, replace


def scenario():
    with Cluster(failure_timeout_ms=1000) as cluster:
        placer, other = Session(cluster), Session(cluster, "BACKUP")
        placer.log_on(0)
        other.log_on(0)
        placer.send("D", order("first", 1, "buy", 10, 50))
        placer.drain()
        expiry = (datetime.now(timezone.utc) + timedelta(seconds=4)).strftime("%Y%m%d-%H:%M:%S")
        replacer = placer if "control" in sys.argv else other
        replacer.send("G", replace("second", "first", 1, 10, 51) + f"|59=6|126={expiry}")
        time.sleep(6)
        answers = [m.get(150) or m.get(58) for m in replacer.drain() if m.get(11) == "second"]
        if not answers:
            raise NotStaged("the replace got no answer")
        placer.send("D", order("ask", 2, "sell", 10, 51))
        traded = any(m.get(150) == "F" for m in placer.drain(2))
    return not traded, f"expected the replace turned down, or no fill after its ExpireTime; it got {answers}, and traded: {traded}"


conclude(scenario)
