#!/usr/bin/python3
"""DESK1 quotes for account 1, and then logs on without that account (tag 9002). DESK2 takes the pair over with its own quote. DESK1 names the account
again, and DESK2's level fills. "Reports go to the session that quoted the pair last" (docs/quotes.md), so only DESK2 may get the fill.
With `control` DESK1 keeps the account throughout."""
import sys

sys.dont_write_bytecode = True
from fixlab import Cluster, NotStaged, Session, conclude
from quoting import ask, quote, sync


def log_on_again(session, accounts):
    session.send("5")
    session.drain()
    session.link.close()
    session.log_on(0, f"141=Y|9002={accounts}")
    sync(session)


def scenario():
    with Cluster(failure_timeout_ms=1000) as cluster:
        first, second = Session(cluster, "DESK1"), Session(cluster, "DESK2")
        first.log_on(0, "9002=1-2")
        second.log_on(1)
        ask(first, "i", quote(1, 1, {"A-Q": ([], [(101, 5)])}))
        log_on_again(first, "1-2" if "control" in sys.argv else "2")
        ask(second, "i", quote(2, 1, {"A-Q": ([], [(105, 5)])}))
        sync(first)
        log_on_again(first, "1-2")
        cluster.http("orders", {"account": 9, "client_order_id": 1, "pair": "A-Q", "side": "buy", "price": "105", "quantity": "2"})
        fills = [[(m[37], m[17]) for m in sync(each) if m.get(150) == "F"] for each in (first, second)]
        if not fills[1]:
            raise NotStaged("DESK2 got no fill")
        return not fills[0], f"DESK2's level filled. DESK1 got {fills[0]}, and DESK2 {fills[1]}"


conclude(scenario, 200)
