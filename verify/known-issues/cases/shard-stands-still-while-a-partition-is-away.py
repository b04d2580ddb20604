#!/usr/bin/env python3
"""Partition 0 is away, and two accounts of partition 1 trip a breaker whose pause is 1 s. Ten seconds on, the pair is still paused and their orders are crossed.

auctions.md: "The pause ends by the venue's time, through failovers and on an idle venue". partitions.md: "the loss of one stops only those [accounts]".
With `cascade`: partition 1 goes away just after its order has triggered 2,000 stops of partition 0. They do not enter until someone sends the shard a request.
With `control` the partition stays.
"""
import sys
import time

from testbed import main, order

HEAD = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id,stop_price\n"


def stage(c):
    def lose(partition):
        if "control" not in sys.argv:
            c.pause(*[f"funds-{3 * partition + n}" for n in range(3)])

    c.start("--set", "failure_timeout_ms=1000", "--partitions", 2)
    c.deposit([(account, asset, 10**6) for account in range(1, 5) for asset in ("EUR", "GOLD")], "opening")
    if "cascade" in sys.argv:
        stops = "".join(f"0,4,new,{n + 1},GOLD-EUR,sell,stop_market,,,1,,10\n" for n in range(2000))
        c.must("send", "--speed", "max", "--file", c.file("o.csv", HEAD + "0,2,new,1,GOLD-EUR,buy,limit,gtc,10,2001,,\n" + stops))
        twins = [p["name"] for p in c.processes() if p["role"] == "matching"]
        c.pause(*twins)
        c.decided("POST", "orders", order(1, 1, "sell"))
        time.sleep(0.2)
        lose(1)
        c.resume(*twins)
    else:
        c.must("pair", "protect", "GOLD-EUR", "--breaker-bps", 500, "--breaker-window-ms", 60000, "--breaker-pause-ms", 1000)
        lose(0)
        time.sleep(3)
        for each in order(1, 1), order(3, 1, "sell"), order(1, 2, price="20"), order(3, 2, "sell", price="20"):
            c.decided("POST", "orders", each)
    time.sleep(10)
    depth = c.decided("GET", "depth", dict(pair="GOLD-EUR"))[1]
    return bool(depth["bids"]), f"expected an empty book; it is {depth}"


main(stage, 200)
