#!/usr/bin/env python3
"""An HTTP order is rejected as `unknown_pair`. The pair is listed with a tick that its price is off, and its copy is rejected as `off_tick`.

With `control` the price is on the tick.
"""
import sys
import time

from testbed import NotStaged, main, order


def stage(c):
    c.start("--set", "failure_timeout_ms=1000")
    c.deposit([(1, "EUR", 1000)], "opening")
    early = order(1, 1, pair="LATE", price="10" if "control" in sys.argv else "10.001")
    first = c.decided("POST", "orders", early)[1].get("error")
    if first != "unknown_pair":
        raise NotStaged(f"the first copy got {first}")
    c.must("pair", "add", "LATE", "--base", "GOLD", "--quote", "EUR", "--tick-size", "0.01", "--lot-size", "1")
    time.sleep(1)
    second = c.decided("POST", "orders", early)[1].get("error")
    return second != first, f"expected the copy to get {first}; got {second}"


main(stage, 150)
