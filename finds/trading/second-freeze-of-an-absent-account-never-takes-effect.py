#!/usr/bin/python3
"""docs/partitions.md: "If the account is in the absent partition the command fails after 5 s ... The freeze takes effect when that is back".

Partition 0 is away, and `account freeze 2` says so. The freeze takes effect at its return, and the operator later lifts it.
In a second absence the same command gives the same message.

Right: the account is frozen when the partition is back. The control leaves out the first absence.
"""
from partitioned import *


def freeze_in_an_absence(away):
    kill(away)
    time.sleep(2)
    done = kestrel("account", "freeze", 2, must=False)
    say(done.said)
    if "the freeze takes effect" not in done.said:
        raise NotStaged("the command promised nothing")
    kestrel("up")
    saved("orders?account=2")
    time.sleep(2)
    return "2" in kestrel("account", "frozen").stdout.split()


def scenario():
    start()
    deposit([1, 2])
    if not CONTROL:
        if not freeze_in_an_absence(members(0)):
            raise NotStaged("the first freeze did not hold")
        say(kestrel("account", "unfreeze", 2).said)
    if freeze_in_an_absence(members(0)):
        return 0, "right: the account is frozen"
    return 1, f"BUG: the account is not frozen, and its order is {api('orders', order(2, 1, 'buy', 1, 1))['event']}"


conclude(scenario)
