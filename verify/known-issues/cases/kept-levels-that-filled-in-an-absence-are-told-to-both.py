#!/usr/bin/python3
"""A level's reports go to the session that quoted its pair last.

A session quotes, and leaves the account out for a while. Another repeats the same ladder meanwhile. The first logs out, a level fills, and it
names the account again. It must not get that fill.
In the control the second quote has another price.
"""
from fixlab import *
from quoting import ask, quote, sync


def scenario():
    with Cluster(failure_timeout_ms=1000) as cluster:
        first, second, taker = (Session(cluster, name) for name in ("FIRST", "SECOND", "TAKER"))
        first.log_on(), second.log_on(), taker.log_on()
        ask(first, "i", quote(1, 1, {"A-Q": ([(90, 5)], [])}))
        first.log_on(0, "141=Y|9002=3")
        ask(second, "i", quote(2, 1, {"A-Q": ([(91 if "control" in sys.argv else 90, 5)], [])}))
        ask(first, "D", order("later", 3, "buy", 1, 1))
        first.send("5"), first.drain(1)
        ask(taker, "D", order("hit", 2, "sell", 1, 90))
        first.log_on(0, "141=Y")
        fills = [sum(m.get(150) == "F" for m in sync(session)) for session in (first, second)]
        return fills == [0, 1], f"the two sessions got {fills} fills"


conclude(scenario, 150)
