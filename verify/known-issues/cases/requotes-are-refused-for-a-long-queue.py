#!/usr/bin/env python3
"""An account that moves all its money from one bid to the next has orders refused as `results_pending`, with no fault.

It pipelines 3,000 times "cancel the last bid, place the next" on one WebSocket. Each order waits one round for the cancel before it.
Its 2 seconds run from when it joined the account's line, and not from when its own wait began, so the line's length refuses it.

With `control`, the account has the money for every bid.
"""

import collections
import sys

from testbed import NotStaged, Stream, main, order

CONTROL, BIDS = "control" in sys.argv, 3000


def stage(cluster):
    cluster.start()
    cluster.deposit([(1, "EUR", 10 * BIDS if CONTROL else 10)], "opening")
    stream = Stream(cluster.http[0], cluster.key(), accounts="1")
    stream.until(lambda m: m["type"] == "ready", 10)
    for bid in range(1, 2 * BIDS, 2):
        stream.send([{"op": "new", **order(1, bid)},
                     {"op": "cancel", "account": 1, "client_order_id": bid + 1, "pair": "GOLD-EUR", "target_client_order_id": bid}])
    answers = {}
    while len(answers) < BIDS and (message := stream.next(20)):
        for report in message.get("reports", []):
            if report["client_order_id"] % 2 and report["event"] in ("accepted", "rejected", "refused"):
                answers[report["client_order_id"]] = report.get("reason", "accepted")
    if len(answers) < BIDS:
        raise NotStaged(f"only {len(answers)} answers")
    counts = collections.Counter(answers.values())
    return counts["accepted"] < BIDS, f"expected {BIDS} bids accepted; got {dict(counts)}"


main(stage, 180)
