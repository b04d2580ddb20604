#!/usr/bin/env python3
"""An order is lost on its way. A FIX mass cancel of its account is sent 0.5 s later and accepted. The order's copy then rests.
Funds takes the gateway's date of the mass cancel as certain, though it is only a lower bound, and by another clock. Cases:
  ahead  the order is HTTP's, with `first_sent` from a clock that is 2 s ahead (docs/http.md allows 5 s)
  slow   both are FIX, on two sessions, and lost. The mass cancel's engine takes 1.5 s to answer the ResendRequest
`control`: the clock is right, and the engine answers at once.
"""
import sys, time
from datetime import timedelta
from fixlab import *

CONTROL = "control" in sys.argv

def pull(account):
    return f"11=pull|1={account}|530=7|60={now()}"

def require_accepted(session):
    if not any(m[35] == "r" and m.get(531) != "0" for m in session.drain(1)):
        raise NotStaged("the mass cancel was not accepted")

def ahead(c, account):
    s = Session(c, "RISK1")
    s.log_on(0, "141=Y"); s.drain()
    first_sent = datetime.now(timezone.utc) + timedelta(seconds=0 if CONTROL else 2)
    time.sleep(0.5)
    s.send("q", pull(account)); require_accepted(s)
    answer = c.http("orders", dict(account=account, client_order_id=1, pair="A-Q", side="buy", price="100", quantity="1",
                                   first_sent=first_sent.strftime("%Y-%m-%dT%H:%M:%S.%fZ")))
    print("ahead:", answer)

def slow(c, account):
    desk, risk = Session(c, "DESK2"), Session(c, "RISK2")
    for s in desk, risk:
        s.log_on(0, "141=Y"); s.drain()
    desk.make("D", order("quote", account, "buy", 1, 100))  # Both are written into dead connections.
    time.sleep(0.5)
    risk.make("q", pull(account))
    desk.link.close(); risk.link.close()
    time.sleep(1)
    risk.log_on(1)
    time.sleep(0 if CONTROL else 1.5)
    require_accepted(risk)
    desk.log_on(1)
    print("slow:", [(m.get(150), m.get(58)) for m in desk.drain(2) if m[35] in "8j"])

def scenario():
    bad = []
    with Cluster(failure_timeout_ms=500) as c:
        for account, case in enumerate((ahead, slow), 1):
            case(c, account)
            bad += [case.__name__] if c.open_orders(account) else []
    return not bad, f"expected too_old for the copy of an order that was sent 0.5 s before an accepted mass cancel; it rests in: {bad}"
conclude(scenario)
