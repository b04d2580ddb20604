#!/usr/bin/env python3
"""Without `first_sent`, funds tells by the ids alone whether a resent order came before or after a mass cancel.

The firm numbers orders and mass cancels apart. Account 1's order was lost before its mass cancel, and its copy rests.
Account 2's was lost after it, and its copy is `too_old`. With `control` the ids come from one counter.
"""
import sys

from testbed import NotStaged, main, order

EARLIER, LATER = (5, 5000) if "control" in sys.argv else (5000, 5)


def stage(c):
    c.start("--set", "failure_timeout_ms=1000")
    c.deposit([(1, "EUR", 1000), (2, "EUR", 1000)], "opening")
    answers = []
    for account, number in (1, EARLIER), (2, LATER):
        if c.decided("POST", "mass-cancels", dict(account=account, client_order_id=100))[0] != 200:
            raise NotStaged("the mass cancel was not accepted")
        answers.append(c.decided("POST", "orders", order(account, number, resent=True))[0])
    return answers != [409, 200], f"expected 409 for the earlier order and 200 for the later; got {answers}"


main(stage, 150)
