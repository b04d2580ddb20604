#!/usr/bin/python3
"""faults.md: the other partitions go on while one is down. Twelve new FIX sessions then log on with an account of the healthy one.
In the control they have logged on once before.
"""

import sys
import time

from testbed import Fix, NotStaged, main

CONTROL = "control" in sys.argv


def answer(fix):
    message = fix.next(20)
    if message is None:
        raise NotStaged("a Logon got no answer")
    return message


def stage(cluster):
    cluster.start("--partitions", 2, "--set", "failure_timeout_ms=1000")
    cluster.deposit([(2, "EUR", 1000), (3, "EUR", 1000)], "opening")
    key, names = cluster.key(), [f"R{n}" for n in range(12)]
    answer(Fix(cluster.fix[0], key, "WARM"))
    for name in names if CONTROL else []:
        fix = Fix(cluster.fix[0], key, name, logon=[(9002, 2)])
        if answer(fix)[35] != "A":
            raise NotStaged("no Logon in a healthy cluster")
        fix.link.close()

    members = [p["name"] for p in cluster.processes() if p["name"].startswith("funds-")]
    cluster.kill(*members[3:5])
    time.sleep(3)
    returners = [Fix(cluster.fix[0], key, name, 2 if CONTROL else 1, logon=[(9002, 2)]) for name in names]
    refusals = [message.get(58) for message in map(answer, returners) if message[35] != "A"]
    return bool(refusals), f"{len(refusals)} of {len(names)} sessions of the healthy partition were refused: {set(refusals)}"


main(stage, 180)
