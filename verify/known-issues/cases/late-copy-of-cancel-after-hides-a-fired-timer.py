#!/usr/bin/env python3
"""An HTTP renewal is answered, and its timer fires. A copy that the network has held then starts the timer, and the next renewal says that it was running.

With `control` that copy is lost.
"""
import sys
import time

from testbed import NotStaged, main, order


def stage(c):
    def renew(reference):
        return c.decided("POST", "cancel-after", dict(account=1, timeout_ms=3000, reference=reference))[1]

    c.start("--set", "failure_timeout_ms=1000")
    c.deposit([(1, "EUR", 1000)], "opening")
    c.decided("POST", "orders", order(1, 1))
    renew("first")
    renew("second")
    time.sleep(6)
    if c.decided("GET", "orders", dict(account=1))[1]["orders"]:
        raise NotStaged("the timer did not fire")
    if "control" not in sys.argv:
        renew("second")
    answer = renew("third")
    return answer["was_running"], f"expected the firm to learn that its timer had fired; got {answer}"


main(stage, 150)
