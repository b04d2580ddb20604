#!/usr/bin/env python3
"""A timer that has cancelled 131,072 orders is still called running, and a late renewal keeps the account's other orders on the book.

A timer removes at most 131,072 orders at once, and counts as fired only after the last part. A renewal that comes between the parts
answers `was_running: true` and moves the timer on. The client here renews as soon as it sees the first `disconnect` removal.

With `control`, the account has 100,000 orders, which go in one part.
"""

import sys
import time

from testbed import NotStaged, Stream, main

ORDERS = 100_000 if "control" in sys.argv else 140_000
HEADER = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"


def stage(cluster):
    cluster.start("--set", "failure_timeout_ms=1000")
    cluster.deposit([(1, "EUR", ORDERS)], "opening")
    rows = "".join(f"{n * 40},1,new,{n},GOLD-EUR,buy,limit,gtc,1,1,\n" for n in range(1, ORDERS + 1))
    cluster.must("send", "--file", cluster.file("bids.csv", HEADER + rows))
    stream = Stream(cluster.http[0], cluster.key(), accounts="1")
    stream.until(lambda m: m["type"] == "ready", 10)
    cluster.decided("POST", "cancel-after", {"account": 1, "timeout_ms": 1000}, gateway=1)
    if not stream.until(lambda m: any(r.get("removal") == "disconnect" for r in m.get("reports", [])), 30):
        raise NotStaged("the timer did not fire")
    code, renewal = cluster.call("POST", "cancel-after", {"account": 1, "timeout_ms": 600_000}, gateway=1)
    stream.link.close()
    if code != 200:
        raise NotStaged(f"the renewal got {code}")
    time.sleep(5)
    left = len(cluster.decided("GET", "orders", {"account": 1})[1]["orders"])
    return renewal["was_running"] or left > 0, (
        f"expected was_running false, and no order left, once the timer had begun to cancel; got {renewal['was_running']}, and {left} of {ORDERS} left")


main(stage, 300)
