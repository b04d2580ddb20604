#!/usr/bin/env python3
"""On one WebSocket session, an account's cancel takes effect before the order that it sent first.

Account 1 has all its money in a resting bid. It sends, in one message, an `ioc` buy for which it has no money, and then the cancel
of the bid. In the order sent, the buy is rejected as `insufficient_funds`. Funds lets the cancel pass the buy, which waits for
results, so the buy is paid with what the later cancel freed, and trades. No fault is needed.

With `control`, the account has the money for both, and the two take their `pair_seq` in the order sent.
"""

import sys

from testbed import NotStaged, Stream, main, order

CONTROL = "control" in sys.argv


def stage(cluster):
    cluster.start()
    cluster.deposit([(1, "EUR", 201 if CONTROL else 101), (2, "GOLD", 1)], "opening")
    for first in (order(1, 1, price="100"), order(2, 1, "sell", price="101")):
        if cluster.decided("POST", "orders", first)[0] != 200:
            raise NotStaged("an opening order was not taken")
    stream = Stream(cluster.http[0], cluster.key(), accounts="1")
    stream.until(lambda m: m["type"] == "ready", 10)
    stream.send([{"op": "new", **order(1, 2, price="101", tif="ioc")},
                 {"op": "cancel", "account": 1, "client_order_id": 3, "pair": "GOLD-EUR", "target_client_order_id": 1}])
    ends = {}
    while len(ends) < 2 and (message := stream.next(10)):
        for report in message.get("reports", []):
            if report["client_order_id"] in (2, 3) and report["event"] in ("done", "rejected", "refused"):
                ends[report["client_order_id"]] = report
    if len(ends) < 2:
        raise NotStaged(f"only {ends}")
    buy, cancel = ends[2], ends[3]
    got = f"the buy ended as {buy['reason']} with pair_seq {buy.get('pair_seq')}, and the cancel has pair_seq {cancel.get('pair_seq')}"
    return buy.get("pair_seq", 0) > cancel["pair_seq"], f"expected the buy to be decided before the cancel that was sent after it; got: {got}"


main(stage, 180)
