#!/usr/bin/env python3
"""`account freeze` returns, `account unfreeze` follows, and most of the account's orders are never cancelled, and then trade.

docs/operating.md: the freeze "cancels the account's open orders", and the cancels "can end a moment after the command does".
Freezer.follow gives up as soon as the account is no longer frozen. No fault is needed: the account has more orders than one step takes.
With `control` there is no unfreeze until the book is empty.
"""
import sys
import time

from testbed import NotStaged, main, order

CONTROL = "control" in sys.argv
COUNT = 1_000_000
HEADER = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"


def stage(cluster):
    cluster.start("--set", "failure_timeout_ms=1000")
    cluster.deposit([(1, "EUR", 10 * COUNT), (2, "GOLD", 1)], "opening")
    rows = "".join(f"0,1,new,{n},GOLD-EUR,buy,limit,gtc,10,1,\n" for n in range(1, COUNT + 1))
    cluster.must("send", "--file", cluster.file("bids.csv", HEADER + rows))

    def left():
        status, answer = cluster.decided("GET", "balances", {"account": 1})
        if status != 200:
            raise NotStaged(f"balances: {status}")
        return next(int(float(b["locked"])) // 10 for b in answer["balances"] if b["asset"] == "EUR")

    if left() != COUNT:
        raise NotStaged("the orders do not rest")
    cluster.must("account", "freeze", 1)
    frozen = time.monotonic()
    while CONTROL and left() and time.monotonic() < frozen + 30:
        time.sleep(0.5)
    cluster.must("account", "unfreeze", 1)
    gap = time.monotonic() - frozen
    time.sleep(15)
    open_orders = left()
    cluster.decided("POST", "orders", order(2, 1, "sell", tif="ioc"))
    sold = cluster.decided("GET", "status", {"account": 2, "client_order_id": 1})[1].get("reason")
    return open_orders > 0, (f"expected no order from before the freeze; got {open_orders} of {COUNT} open 15 s after an unfreeze "
                             f"that returned {gap:.1f} s after the freeze, and a sell against them ended as {sold}")


main(stage, 300)
