#!/usr/bin/env python3
"""A read-only key asks, on many connections, for an account's 10,000 open orders. The replies fill funds' link to the gateway.

Another key's orders through that gateway are then refused, or wait for seconds. With `control` the account has no orders.
"""
import itertools
import sys
import time

from testbed import NotStaged, Stream, main, order

HEADER = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"


def stage(c):
    c.start("--set", "failure_timeout_ms=1000")
    c.deposit([(account, "EUR", 10**7) for account in (1, 2)], "opening")
    rows = "".join(f"{n * 100},2,new,{n},GOLD-EUR,buy,limit,gtc,10,1,\n" for n in range(1, 10001))
    if "control" not in sys.argv:
        c.must("send", "--file", c.file("orders.csv", HEADER + rows))
    c.must("key", "issue", "reader", "--access", "read", "--accounts", 2)
    readers = [Stream(c.http[0], c.key("keys/reader"), accounts="none") for _ in range(300)]
    if not all(reader.until(lambda m: m["type"] == "ready", 20) for reader in readers):
        raise NotStaged("a reader did not connect")
    for reader in readers:
        reader.send([dict(op="orders", account=2)] * 256)
    failed, slowest, end, numbers = [], 0, time.monotonic() + 15, itertools.count(1)
    while (began := time.monotonic()) < end:
        status, answer = c.call("POST", "orders", order(1, next(numbers), pair="TIN-EUR"))
        slowest = max(slowest, time.monotonic() - began)
        if status != 200:
            failed.append((status, answer.get("error")))
        time.sleep(0.1)
    return bool(failed) or slowest > 5, f"expected the other key to be served; {len(failed)} of its orders failed {set(failed)}, and the slowest took {slowest:.1f} s"


main(stage, 200)
