#!/usr/bin/python3
"""A quote locks only the increase on each side.

An account with 2,000 has a ladder that locks 900, and nothing has traded. While its shard stalls, it sends a protect and the same
ladder again, as every FIX MassQuote with tag 9004 does. Then it sends an order of 500 on the healthy shard. The control sends no protect.
"""
from floor import *


def scenario():
    start("pair,base,quote,tick_size,lot_size\nX-Q,X,Q,1,1\nY-Q,Y,Q,1,1\n", "--matching", 4, "--gateways", 1, failure_timeout_ms=2000)
    deposit([(1, "Q", 2000)])
    saved("quotes", quote(1, 1, "X-Q", [(90, 10)]))
    until(lambda: status(1, 1)["state"] == "done", "the ladder stands")
    pause([p["pid"] for p in processes() if p["role"] == "matching" and 0 in p["shards"]])
    if not CONTROL:
        saved("protects", {"account": 1, "client_order_id": 2, "pair": "X-Q", "quantity": "5", "window_ms": 1000})
    locked = float(saved("quotes", quote(1, 3, "X-Q", [(90, 10)])).get("locked", 0))
    other = api("orders", order(1, 4, "Y-Q", "buy", 50, 10)).get("error", "accepted")
    return int(locked != 0 or other != "accepted"), f"the unchanged ladder locked {locked:.0f} more, and the order on the healthy shard got {other}"


conclude(scenario)
