#!/usr/bin/python3
"""A rejected request has no effect, ever, and its copy gets the same answer (docs/controls.md).

A ladder stands. MassQuote 7 is rejected as `pair_cancel_only`. The pair opens, and new prices under that id are rejected as `duplicate_id`.
That message comes again with PossDupFlag. The ladder must stay. With `control` the first MassQuote 7 is accepted, so the second is `too_late`."""
import sys

sys.dont_write_bytecode = True
from fixlab import Cluster, NotStaged, Session, conclude, now
from quoting import ask, quote


def scenario():
    with Cluster(failure_timeout_ms=1000) as cluster:
        maker = Session(cluster, "MAKER")
        maker.log_on(0)

        def send(number, price, header=""):
            return str([m[58] for m in ask(maker, "i", header + quote(number, 1, {"A-Q": ([(price, 1)], [])})) if m[35] == "AI"])

        send(5, 80)
        if "control" not in sys.argv:
            cluster.run("pair", "state", "A-Q", "cancel-only")
        send(7, 90)
        cluster.run("pair", "state", "A-Q", "open")
        sent = now()
        if ("too_late" if "control" in sys.argv else "duplicate_id") not in (first := send(7, 91)) or not cluster.open_orders(1):
            raise NotStaged(f"the quote got {first}")
        copy, levels = send(7, 91, f"43=Y|122={sent}|"), cluster.open_orders(1)
        return bool(levels), f"the quote got {first}, its copy got {copy}, and {len(levels)} levels stand"


conclude(scenario, 150)
