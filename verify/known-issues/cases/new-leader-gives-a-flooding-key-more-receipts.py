#!/usr/bin/env python3
"""One key uses its whole share of the receipts, and a share of the rest after a failover. Another key's orders are then refused as `at_capacity`.

With `control` the leader stays.
"""
import itertools
import sys

from testbed import NotStaged, Stream, main, order

ids = itertools.count(1)


def refusals(c, key, account, orders):
    """Sends them 500 at a time, until one is refused for want of room, and returns how many were."""
    stream, refused = Stream(c.http[0], c.key(key)), 0
    if not stream.until(lambda message: message["type"] == "ready", 20):
        raise NotStaged("the stream was not ready")
    for _ in range(orders // 500):
        waiting = {next(ids) for _ in range(500)}
        for number in sorted(waiting):
            stream.send({"op": "new", **order(account, number, price="0.01", tif="ioc")})
        while waiting:
            message = stream.next(20)
            if message is None:
                raise NotStaged("orders got no answer")
            for report in message.get("reports", ()):
                if report["event"] in ("done", "refused", "rejected"):
                    waiting.discard(report["client_order_id"])
                    refused += report.get("reason") == "at_capacity"
        if refused > 400:
            break
    stream.link.close()
    return refused


def stage(c):
    c.start("--set", "failure_timeout_ms=1000", "--set", f"memory_bytes={24 << 20}")
    c.deposit([(1, "EUR", 1000), (2, "EUR", 1000)], "opening")
    if not refusals(c, "trader", 1, 100_000):
        raise NotStaged("the first key did not use up its share")
    if "control" not in sys.argv:
        c.kill(next(p["name"] for p in c.processes() if p.get("leader") is True))
    refusals(c, "trader", 1, 100_000)
    refused = refusals(c, "operator", 2, 2000)
    return refused > 0, f"expected room for another key's 2,000 orders; {refused} were refused"


main(stage, 200)
