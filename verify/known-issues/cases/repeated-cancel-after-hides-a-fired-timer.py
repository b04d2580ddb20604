#!/usr/bin/env python3
"""A timer has fired. An HTTP renewal with no `reference` loses its answer and is sent again, and the copy says that the timer was running.

With `control` the first renewal is lost before it is sent.
"""
import sys
import time

from testbed import NotStaged, main, order


def stage(c):
    c.start("--set", "failure_timeout_ms=1000")
    c.deposit([(1, "EUR", 1000)], "opening")
    c.decided("POST", "orders", order(1, 1))
    c.decided("POST", "cancel-after", dict(account=1, timeout_ms=200))
    time.sleep(3)
    if c.decided("GET", "orders", dict(account=1))[1]["orders"]:
        raise NotStaged("the timer did not fire")
    for _ in range(1 if "control" in sys.argv else 2):
        answer = c.decided("POST", "cancel-after", dict(account=1, timeout_ms=60000))[1]
    return answer["was_running"], f"expected the firm to learn that its timer had fired; got {answer}"


main(stage, 150)
