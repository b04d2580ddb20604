#!/usr/bin/env python3
"""A key with thousands of WebSockets on one busy account, whose reports wait, slows another key's orders on that gateway.

Copies beyond the first 16 may take a quarter of the gateway's time. With `control` the sockets follow an idle account.
"""
import resource
import statistics
import sys
import time

from testbed import NotStaged, Stream, main, order


def stage(c):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    c.start().deposit([(1, "EUR", 10**7), (2, "EUR", 10**7)], "opening")
    c.must("key", "issue", "other", "--access", "trade", "--accounts", "1")
    key = c.key()
    maker, other = Stream(c.http[1], key, accounts="none"), Stream(c.http[0], c.key("keys/other"), accounts="none")
    for each in maker, other:
        each.until(lambda message: message["type"] == "ready", 20)
    numbers = iter(range(1, 10**9))

    def median_ms():
        taken, end = [], time.monotonic() + 8
        while time.monotonic() < end:
            maker.send([{"op": "new", **order(2, next(numbers), tif="ioc")} for _ in range(10)])
            while maker.next(0.01):
                pass
            number, start = next(numbers), time.monotonic()
            other.send([{"op": "new", **order(1, number, tif="ioc")}])
            if not other.until(lambda message: any(each["client_order_id"] == number for each in message.get("reports", [])), 20):
                raise NotStaged("an order got no report")
            taken.append(1000 * (time.monotonic() - start))
        return statistics.median(taken)

    before = median_ms()
    crowd = []
    for _ in range(40):
        crowd += [Stream(c.http[0], key, accounts=3 if "control" in sys.argv else 2) for _ in range(100)]
        if not all(each.until(lambda message: message["type"] == "ready", 20) for each in crowd[-100:]):
            raise NotStaged("a socket was not served")
    after = median_ms()
    return after > 5 * before + 10, f"expected the other key's orders to take about {before:.1f} ms, as before; they took {after:.1f} ms"


main(stage, 180)
