#!/usr/bin/env python3
"""An HTTP mass cancel's first copy has no effect, here since it is lost. The firm places an order, and then resends the mass cancel.

The copy takes that order, although its id and its `first_sent` are both earlier. With `control` it is resent before the order.
"""
import datetime
import sys
import time

from testbed import NotStaged, main, order


def stage(c):
    c.start("--set", "failure_timeout_ms=1000")
    c.deposit([(1, "EUR", 1000)], "opening")
    first_sent = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(1)
    requests = [("orders", order(1, 2)), ("mass-cancels", dict(account=1, client_order_id=1, first_sent=first_sent))]
    answers = {path: c.decided("POST", path, fields)[0] for path, fields in requests[::-1 if "control" in sys.argv else 1]}
    if answers["orders"] != 200:
        raise NotStaged(f"the order was not accepted: {answers}")
    rests = c.decided("GET", "orders", dict(account=1))[1]["orders"]
    return not rests, f"expected the later order to rest; {len(rests)} do, after {answers}"


main(stage, 150)
