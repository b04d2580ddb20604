#!/usr/bin/env python3
"""Gateway 0 is paused with an HTTP order in its socket. The firm gives up on it, sends a mass cancel through gateway 1, and
resends the order there with first_sent, as docs/http.md says, to learn its outcome: 409 too_old, "had no effect". Then gateway 0 goes on.
`control`: no mass cancel; the copy is accepted, and the first is a repeat."""
import sys, threading
from testbed import *

def stage(c):
    c.start("--set", "failure_timeout_ms=500"); c.deposit([(1, "EUR", 1000)], "opening")
    for g in 0, 1: c.decided("GET", "balances", dict(account=1), gateway=g)
    first, sent = [], datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    c.pause("gateway-0"); time.sleep(0.2)
    t = threading.Thread(target=lambda: first.append(c.call("POST", "orders", order(1, 1), timeout=30))); t.start(); time.sleep(0.5)
    if "control" not in sys.argv and c.decided("POST", "mass-cancels", dict(account=1, client_order_id=2), gateway=1)[0] != 200:
        raise NotStaged("the mass cancel")
    copy = c.decided("POST", "orders", order(1, 1, first_sent=sent), gateway=1); print("copy:", copy)
    print("status:", c.decided("GET", "status", dict(account=1, client_order_id=1), gateway=1))
    c.resume("gateway-0"); t.join(); print("first:", first)
    if first[0][0] == 503: raise NotStaged("gateway 0 refused the first")
    rests = c.decided("GET", "orders", dict(account=1), gateway=1)[1]["orders"]
    return copy[0] != 200 and bool(rests), f"expected one answer for one id; the copy got {copy[0]} {copy[1].get('error', '')}, the first {first[0][0]}, and {len(rests)} order rests"
main(stage, 150)
