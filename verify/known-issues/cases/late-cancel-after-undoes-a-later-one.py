#!/usr/bin/env python3
"""An HTTP `cancel-after` waits in a paused gateway. The firm gives up on it, and stops the timer through the other.

The first gateway goes on, sets the timer again, and the account's orders are cancelled. With `control` it is not paused.
"""
import sys
import threading
import time

from testbed import NotStaged, main, order


def stage(c):
    c.start("--set", "failure_timeout_ms=1000")
    c.deposit([(1, "EUR", 1000)], "opening")
    if c.decided("POST", "orders", order(1, 1))[0] != 200:
        raise NotStaged("no order rests")
    if "control" not in sys.argv:
        c.pause("gateway-0")
        time.sleep(0.2)
    first = threading.Thread(target=c.call, args=("POST", "cancel-after", dict(account=1, timeout_ms=3000)), kwargs=dict(timeout=30))
    first.start()
    time.sleep(0.5)
    if c.decided("POST", "cancel-after", dict(account=1, timeout_ms=0), gateway=1)[0] != 200:
        raise NotStaged("the timer was not stopped")
    c.resume("gateway-0")
    first.join()
    time.sleep(6)
    rests = c.decided("GET", "orders", dict(account=1), gateway=1)[1]["orders"]
    return not rests, f"expected the order to rest, since the last call stopped the timer; {len(rests)} do"


main(stage, 150)
