#!/usr/bin/env python3
"""After a restart, market data has no recent trades, gives the book the time 0, and holds back a reversal until the shard's next request.

With `control` nothing is restarted.
"""
import sys
import time

from testbed import NotStaged, Stream, main, order


def stage(cluster):
    cluster.start("--set", "snapshot_interval_ms=1000")
    cluster.deposit([(1, "GOLD", 100), (2, "EUR", 1000)], "opening")
    cluster.decided("POST", "orders", order(1, 1, side="sell", quantity="5"))
    cluster.decided("POST", "orders", order(2, 1))
    time.sleep(4)
    if "control" not in sys.argv:
        cluster.must("restart")
    feed = Stream(cluster.http[0], cluster.key(), "market", pairs="GOLD-EUR")
    depth = feed.next(10)
    if not depth or depth["type"] != "depth":
        raise NotStaged(f"the feed began with {depth}")
    trades = cluster.decided("GET", "trades", {"pair": "GOLD-EUR"})[1]["trades"]
    cluster.must("reverse", "--pair", "GOLD-EUR", "--trade", 1)
    told = feed.until(lambda message: message["type"] == "reversal", 15)
    return not told or len(trades) != 1 or depth["time_us"] == 0, (
        f"expected 1 recent trade, a depth with a time, and the reversal; got {len(trades)} trades, "
        f"the time {depth['time_us']}, and {'the reversal' if told else 'no reversal in 15 s'}")


main(stage, 180)
