#!/usr/bin/python3
"""The archive is a bucket whose requests take 20 ms. While others trade, an account leaves 150 plain orders in the book, one now and then,
so that they lie in different segments. It cancels them all, and asks for its closed orders, for 12 s. Nothing fails.

Promise (docs/http.md): the list comes, in as many pages as it takes.
With `control`, the account places the same orders together at the start.
"""
import sys
import time

sys.dont_write_bytecode = True
from bucket import Bucket
from rig import BASE_PORT, CONTROL, Venue, main, say

ORDERS, TRADES, RATE, ACCOUNT = 150, 6000, 1000, 3
HEADER = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"


def orders():
    for n in range(TRADES):
        at, every = n * 10**6 // RATE, 1 if CONTROL else TRADES // ORDERS
        if n % every == 0 and n // every < ORDERS:
            yield f"{at},{ACCOUNT},new,{n // every + 1},X-Q,sell,limit,gtc,5,1,\n"
        yield f"{at},1,new,{n + 1},X-Q,sell,limit,gtc,1,1,\n{at},2,new,{n + 1},X-Q,buy,limit,gtc,1,1,\n"


def case(folder):
    bucket = Bucket(BASE_PORT + 190)
    venue = Venue(folder / "k").create("--gateways", 1, "--matching", 2, bucket=bucket, segment_bytes=2048,
                                       snapshot_interval_ms=2000, resume_grace_ms=500).fund()
    venue.run("send", "--file", venue.file(HEADER + "".join(orders())))
    venue.run("send", "--file", venue.file(HEADER + "".join(f"0,{ACCOUNT},cancel,{1000 + n},X-Q,,,,,,{n + 1}\n" for n in range(ORDERS))))
    # The logs are archived, indexed and trimmed.
    time.sleep(10)
    bucket.seconds = 0.02
    for limit in (dict(limit=5), {}):
        began = time.monotonic()
        status, answer = venue.insist("orders/closed", seconds=12, account=ACCOUNT, **limit)
        say(limit, "gave", status, f"after {time.monotonic() - began:.1f} s:", len(answer["orders"]) if status == 200 else answer)
    return status != 200, "the first page of closed orders " + ("came" if status == 200 else "never comes")


main(case)
