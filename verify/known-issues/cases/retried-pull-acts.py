#!/usr/bin/python3
"""A pull (a quote with no level) is sent over HTTP only as a retry, with `first_sent`. "A retry never acts ... Only a single cancel always
acts" (docs/controls.md), so it must get `not_received` and leave the ladder. With `control` the retry is of a mass cancel."""
import sys
import time

sys.dont_write_bytecode = True
from testbed import NotStaged, main

PATH = "mass-cancels" if "control" in sys.argv else "quotes"


def stage(cluster):
    cluster.start("--set", "failure_timeout_ms=1000")
    cluster.deposit([(1, "EUR", 1000)], "first")
    first_sent, common = time.time_ns() // 1000, {"account": 1, "pair": "GOLD-EUR"}
    cluster.decided("POST", "quotes", {**common, "client_order_id": 5, "bids": [["9", "1"]]})
    if not cluster.decided("GET", "orders", {"account": 1})[1]["orders"]:
        raise NotStaged("no ladder")
    status, answer = cluster.decided("POST", PATH, {**common, "client_order_id": 6, "first_sent": first_sent})
    time.sleep(1)
    left = len(cluster.decided("GET", "orders", {"account": 1})[1]["orders"])
    return left == 0, f"the retry got {status} {answer.get('error', answer.get('event'))}, and {left} level is left"


main(stage, 200)
