#!/usr/bin/env python3
"""A WebSocket resends a `cancel_after` after a later `cancel_on_disconnect` with the same timeout. Its gateway then renews no more.

With `control` it is not resent.
"""
import sys

from testbed import NotStaged, Stream, main, order


def stage(c):
    c.start("--set", "failure_timeout_ms=1000")
    c.deposit([(1, "EUR", 1000)], "opening")
    c.decided("POST", "orders", order(1, 1))
    stream = Stream(c.http[0], c.key(), accounts=1, session="desk")
    stream.until(lambda m: m["type"] == "ready", 20)
    first = {"op": "cancel_after", "account": 1, "timeout_ms": 4000, "reference": "first"}
    later = {"op": "cancel_on_disconnect", "account": 1, "timeout_ms": 4000}
    for call in (first, later) if "control" in sys.argv else (first, later, first):
        stream.send(call)
        if not stream.until(lambda m: m["type"] in ("reply", "error"), 10):
            raise NotStaged("a call got no answer")
    stream.until(lambda m: False, 8)
    left = len(c.decided("GET", "orders", dict(account=1))[1]["orders"])
    return left == 0, f"expected the connected firm's order to rest; {left} do"


main(stage, 150)
