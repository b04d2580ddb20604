#!/usr/bin/env python3
"""A FIX session whose open orders have filled its key's room for stored messages stays stuck, even once they are cancelled.

The disk budget is 48 MiB, and the client confirms at once. `control` has the default budget.
"""
import sys

from fixlab import Cluster, NotStaged, Session, conclude, order

SMALL = dict(disk_budget_bytes=48 << 20, segment_bytes=1 << 20, shard_replay_bytes=1 << 20, funds_segment_bytes=1 << 20,
             snapshot_replay_bytes=1 << 20, snapshot_pinned_bytes=2 << 20, snapshot_interval_ms=3000)
ORDERS, BATCH = 80_000, 500


def hear(session, count, kinds):
    """Returns how many such reports came before silence."""
    heard = 0
    while heard < count and (message := session.take(12)):
        session.serve(message)
        if message.get(148) == "gap":
            raise NotStaged("the session met a gap")
        heard += message.get(150) in kinds
    return heard


def scenario():
    with Cluster(**{} if "control" in sys.argv else SMALL) as cluster:
        session, placed = Session(cluster), 0
        session.log_on(0, "9002=1")
        while placed < ORDERS:
            session.write(*(session.make("D", order(f"order-{placed + n}-" + "x" * 30, 1, "buy", 1, 1)) for n in range(BATCH)))
            if hear(session, BATCH, ("0", "8")) < BATCH:
                break
            placed += BATCH
        session.link.close()
        cluster.http("mass-cancels", dict(account=1, client_order_id=1))
        heard = 0
        for gateway in 1, 0, 1:
            session.connect(gateway, "9002=1")
            heard += hear(session, placed - heard, ("4",))
            session.link.close()
    return heard == placed, f"expected the cancels of {placed} orders; got {heard} in three Logons"


conclude(scenario, 330)
