#!/usr/bin/env python3
"""A FIX order is lost with its connection. The firm then cancels over HTTP, logs on again, and its engine resends the order.
docs/fix.md: such a copy is `too_old`. Cases (all by default):
  dated   the HTTP mass cancel has `first_sent`, as docs/controls.md advises
  lowid   it has none, and the FIX order's numeric ClOrdID is above its id
  behind  the lost order followed a FIX mass cancel of its account (cancel all, requote)
  behind-cancel  the same, and the HTTP request is a cancel that names the order
`control`: an undated HTTP mass cancel, a text ClOrdID and nothing before the order.
"""
import sys, time
from fixlab import *

def one(c, case, account):
    s = Session(c, f"F{account}")
    s.log_on(0, "141=Y"); s.drain()
    name = "5000" if case in ("lowid", "behind-cancel") else "quote"
    if case.startswith("behind"):
        s.make("q", f"11=pull|1={account}|530=7|60={now()}")      # written into a dead connection
    s.make("D", order(name, account, "buy", 1, 100))
    s.link.close()
    time.sleep(1)
    body = dict(account=account, client_order_id=6000 if case == "behind-cancel" else 7)
    if case == "dated":
        body["first_sent"] = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    answer = c.http("cancels", body | dict(pair="A-Q", target_client_order_id=5000)) if case == "behind-cancel" else c.http("mass-cancels", body)
    if answer.get("event") != "accepted":
        raise NotStaged(f"{case}: {answer}")
    time.sleep(1)
    s.log_on(1)
    got = [m for m in s.drain(2) if m[35] in "8j"]
    rests = len(c.open_orders(account))
    print(case, "-> open orders:", rests, [(m.get(150), m.get(58)) for m in got])
    return rests

def scenario():
    cases = sys.argv[1:] or ["dated", "lowid", "behind", "behind-cancel"]
    with Cluster(failure_timeout_ms=500) as c:
        bad = [case for n, case in enumerate(cases) if one(c, case, n + 1)]
    return not bad, f"expected too_old for the copy of an order that was sent 1 s before an accepted cancel; it rests in: {bad}"
conclude(scenario)
