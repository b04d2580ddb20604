#!/usr/bin/env python3
"""A WebSocket client gives every order `first_sent` when it makes it, so that any copy is the same bytes. Its timer fires once.
It reads on, answers every ping, sets the timer again, and quotes anew with new ids; then it reconnects and does the same.
`control` leaves `first_sent` out.
"""
import sys, datetime
from testbed import *

def stage(c):
    c.start("--set", "failure_timeout_ms=500"); c.deposit([(1, "EUR", 100000)], "opening")
    ids = iter(range(1, 999))
    def connect():
        s = Stream(c.http[0], c.key(), session="desk")
        if not s.until(lambda m: m["type"] == "ready", 15): raise NotStaged("not ready")
        return s
    def timer(s, millis):
        s.send(dict(op="cancel_after", account=1, timeout_ms=millis))
        if not s.until(lambda m: m["type"] == "reply", 10): raise NotStaged("no timer")
    def quote(s):
        n = next(ids)
        date = {} if "control" in sys.argv else dict(first_sent=datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ"))
        s.send(dict(op="new", **order(1, n, **date)))
        mine = lambda m: [r for r in m.get("reports", []) if r.get("client_order_id") == n]
        m = s.until(mine, 10)
        if not m: raise NotStaged("no answer")
        s.until(lambda m: False, 0.4)
        return mine(m)[0].get("reason") or mine(m)[0]["event"]
    s = connect()
    if quote(s) != "accepted": raise NotStaged("the first order")
    timer(s, 200); s.until(lambda m: False, 2); timer(s, 600000)
    same = [quote(s) for _ in range(15)]
    s.link.close(); s = connect(); timer(s, 600000)
    later = [quote(s) for _ in range(10)]
    print("same connection:", same, "\nnext connection:", later)
    return "accepted" not in same, f"expected new orders to be taken once the pings were answered; {(same + later).count('timer_fired')} of 25 were timer_fired"
main(stage, 150)
