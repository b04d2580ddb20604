#!/usr/bin/env python3
"""With two members of one funds partition killed, the balances of another partition's account cannot be read if it has an open order.

The read waits for the shards' watermarks, which stand still. `control` gives the account no order.
"""
import sys
import time

from testbed import NotStaged, main, order


def stage(cluster):
    cluster.start("--partitions", 2)
    cluster.deposit([(2, "EUR", 1000)], "opening")
    if "control" not in sys.argv and cluster.decided("POST", "orders", order(2, 1))[0] != 200:
        raise NotStaged("the order was not taken")
    members = [p["name"] for p in cluster.processes() if p["role"] == "funds"]
    cluster.kill(*members[3:5])
    time.sleep(3)
    status, answer = cluster.call("GET", "balances", {"account": 2})
    return status != 200, f"expected 200; got {status} {answer}"


main(stage, 180)
