#!/usr/bin/python3
"""A `reversal` "repeats the fill's fields" (docs/http.md). A quote's level fills in an uncross, and the trade is reversed: the reversal must
have the fill's `level_price` and `uncross`. With `control` an order fills, in continuous trading."""
import sys

sys.dont_write_bytecode = True
from testbed import NotStaged, Stream, main, order

CONTROL = "control" in sys.argv


def stage(cluster):
    cluster.start("--set", "failure_timeout_ms=1000")
    cluster.deposit([(1, "GOLD", 100), (2, "EUR", 1000)], "first")
    stream = Stream(cluster.http[0], cluster.key(), accounts="1")
    stream.until(lambda m: m["type"] == "ready", 20)

    def report(event):
        message = stream.until(lambda m: any(r["event"] == event for r in m.get("reports", [])), 20)
        if not message:
            raise NotStaged(f"no {event}")
        return next(r for r in message["reports"] if r["event"] == event)

    if CONTROL:
        cluster.decided("POST", "orders", order(1, 7, "sell", "10", "5"))
    else:
        cluster.must("pair", "state", "GOLD-EUR", "auction")
        cluster.decided("POST", "quotes", {"account": 1, "client_order_id": 7, "pair": "GOLD-EUR", "asks": [["10", "5"], ["10.5", "5"]]})
    cluster.decided("POST", "orders", order(2, 1, "buy", "12", "2"))
    if not CONTROL:
        cluster.must("pair", "state", "GOLD-EUR", "open")
    fill = report("fill")
    cluster.must("reverse", "--pair", "GOLD-EUR", "--trade", 1)
    reversal = report("reversal")
    lacking = {name: fill[name] for name in ("level_price", "uncross") if name in fill and name not in reversal}
    return bool(lacking), f"the reversal lacks {lacking or 'nothing'}\n fill: {fill}\n reversal: {reversal}"


main(stage, 200)
