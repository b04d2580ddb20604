#!/usr/bin/env python3
"""archive.md: the archive trails the commit by about 1 s. The order log's three members die just after a trade, and never return.
A deposit is confirmed 3 s later, and the venue stops 5 s after that. A restore from the archive leaves the deposit out, and says so.

With `control` the order log is idle for 5 s before it dies.
"""
import sys
import time

from testbed import Cluster, main, order


def stage(c):
    c.start("--partitions", 2, "--set", "failure_timeout_ms=1000")
    c.deposit([(account, asset, 1000) for account in (2, 4) for asset in ("EUR", "GOLD")], "opening")
    c.must("backup")
    for number in range(1, 21):
        c.decided("POST", "orders", order(2, number))
        c.decided("POST", "orders", order(4, number, "sell"))
        c.decided("GET", "balances", dict(account=4))
    time.sleep(5 * ("control" in sys.argv))
    c.kill("order-0", "order-1", "order-2")
    time.sleep(3)
    status, answer = c.decided("POST", "deposits", dict(reference="late", account=6, asset="EUR", amount="7"), 10, key=c.key("operator"))
    if status != 200:
        return False, f"the deposit was not confirmed: {status} {answer}"
    time.sleep(5)
    c.run("down")
    restored = Cluster(c.scratch, "restored")
    c.others.append(restored)
    restored.must("restore", "--from", c.folder / "archive", "--drill")
    restored.must("up")
    is_lost = ",late" not in restored.must("ledger")
    return is_lost, f"expected the confirmed deposit in the restored ledger; it is {'missing' if is_lost else 'there'}"


main(stage, 300)
