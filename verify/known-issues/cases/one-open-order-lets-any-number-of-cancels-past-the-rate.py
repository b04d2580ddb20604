#!/usr/bin/python3
"""A key with a rate of 10 has thousands of cancels accepted in a few seconds, all for the same few orders.

Beyond its rate, a key may still cancel an open order. Funds never notes that an order has had that cancel, so every further one gets in too
until the order's end is fed back. Each is logged, takes a `pair_seq` and a receipt. The key sends an order and 400 cancels of it, ten times.
With `paused`, the shard is paused, and one order admits all 4,000.

With `control`, the cancels name an order that does not exist.
"""

import sys
import time

from testbed import NotStaged, Stream, main, order

CONTROL, PAUSED, RATE, ROUNDS, CANCELS = "control" in sys.argv, "paused" in sys.argv, 10, 10, 400


def stage(cluster):
    cluster.start()
    cluster.deposit([(1, "EUR", 1000)], "opening")
    cluster.must("key", "issue", "slow", "--access", "trade", "--accounts", 1, "--rate", RATE)
    stream = Stream(cluster.http[0], cluster.key("keys/slow"), accounts="1")
    stream.until(lambda m: m["type"] == "ready", 10)
    if PAUSED:
        cluster.decided("POST", "orders", order(1, 1))
        cluster.pause(*(p["name"] for p in cluster.processes() if p["role"] == "matching"))
    began, answers = time.monotonic(), {}
    for first in range(1000, 1000 * (ROUNDS + 1), 1000):
        target = 999 if CONTROL else 1 if PAUSED else first
        stream.send([{"op": "new", **order(1, first)}] + [
            {"op": "cancel", "account": 1, "client_order_id": first + n, "pair": "GOLD-EUR", "target_client_order_id": target}
            for n in range(1, CANCELS + 1)])
    while len(answers) < ROUNDS * CANCELS and (message := stream.next(20)):
        answers |= {r["client_order_id"]: r["event"] for r in message.get("reports", [])
                    if r["client_order_id"] > 1000 and r["client_order_id"] % 1000 and r["event"] in ("accepted", "refused")}
    seconds, accepted = time.monotonic() - began, list(answers.values()).count("accepted")
    if len(answers) < ROUNDS * CANCELS:
        raise NotStaged(f"only {len(answers)} answers")
    most = int(2 * RATE * (seconds + 1)) + ROUNDS
    return accepted > most, f"expected at most {most} cancels accepted in {seconds:.1f} s (twice the rate, and one for each order); got {accepted}"


main(stage, 180)
