#!/usr/bin/env python3
"""A FIX session whose open orders have filled its key's room for stored messages cannot log on again, even once they are cancelled.

The disk budget is 48 MiB, and the client confirms at once. `control` has the default budget.
"""
import sys

from fixlab import Cluster, Session, conclude, order

SMALL = dict(disk_budget_bytes=48 << 20, segment_bytes=1 << 20, shard_replay_bytes=1 << 20, funds_segment_bytes=1 << 20,
             snapshot_replay_bytes=1 << 20, snapshot_pinned_bytes=2 << 20, snapshot_interval_ms=3000)
ORDERS, BATCH = 80_000, 500


def hears(session, count, kinds):
    while count and (message := session.take(15)):
        session.serve(message)
        count -= message.get(150) in kinds
    return count == 0


def scenario():
    with Cluster(**{} if "control" in sys.argv else SMALL) as cluster:
        session, placed = Session(cluster), 0
        session.log_on(0, "9002=1")
        while placed < ORDERS:
            session.write(*(session.make("D", order(f"order-{placed + n}-" + "x" * 30, 1, "buy", 1, 1)) for n in range(BATCH)))
            if not hears(session, BATCH, ("0", "8")):
                break
            placed += BATCH
        session.link.close()
        cluster.http("mass-cancels", dict(account=1, client_order_id=1))
        session.connect(1, "9002=1")
        heard = hears(session, 1000, ("4",))
    return heard, f"expected the cancels of {placed} orders; got {'them' if heard else 'silence'}"


conclude(scenario, 330)
