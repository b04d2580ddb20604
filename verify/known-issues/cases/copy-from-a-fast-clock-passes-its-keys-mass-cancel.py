#!/usr/bin/env python3
"""An order is lost on its way. Its key's mass cancel is accepted 0.5 s later, and the order's copy then rests.

Its `first_sent` is from a clock that is 2 s ahead, its id is from a higher counter, and no open order shows that counter.
So both say that it is the later. With `control` the clock is right.
"""
import sys
import time

from testbed import NotStaged, main, order


def stage(c):
    c.start("--set", "failure_timeout_ms=1000")
    c.deposit([(1, "EUR", 1000)], "opening")
    c.decided("GET", "orders", dict(account=1))
    first_sent = int((time.time() + (0 if "control" in sys.argv else 2)) * 1e6)
    time.sleep(0.5)
    if c.decided("POST", "mass-cancels", dict(account=1, client_order_id=100))[0] != 200:
        raise NotStaged("the mass cancel was not accepted")
    status, answer = c.call("POST", "orders", order(1, 5000, first_sent=first_sent))
    if status != 200 and answer.get("error") != "overloaded":
        raise NotStaged(f"the copy was not judged: {status} {answer}")
    return status == 200, f"expected the copy to be refused; got {status}"


main(stage, 150)
