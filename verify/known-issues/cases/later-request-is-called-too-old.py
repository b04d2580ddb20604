#!/usr/bin/env python3
"""A request that nothing has overtaken is rejected for good as `too_old`, seconds after it was first sent. All ids come from one counter.

default     Two replaces of one order are refused (503) while its shard restarts, and are resent in their order with "resent":true.
            The earlier applies, the later is `too_old`, and the order rests at the price that the firm had given up.
`requote`   A mass cancel and then an order are sent together on one WebSocket while the shard restarts. The mass cancel is accepted, the
            order refused, and its copy with `first_sent` is `too_old`.
With `control` the first replace, or the mass cancel, is left out.
"""
import datetime, sys, time
from testbed import NotStaged, Stream, main, order

CONTROL, REQUOTE = "control" in sys.argv, "requote" in sys.argv


def stage(c):
    c.start("--set", "failure_timeout_ms=1000")
    c.deposit([(1, "EUR", 1000)], "opening")
    if c.decided("POST", "orders", order(1, 1))[0] != 200:
        raise NotStaged("no first order")
    stream = Stream(c.http[0], c.key())
    stream.until(lambda m: m.get("type") == "ready", 20)
    twins = [p["name"] for p in c.processes() if any(s["name"].startswith("shard-") for s in p.get("services") or ())]
    c.pause(*twins)
    time.sleep(4)
    if REQUOTE:
        first_sent = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        both = [{"op": "mass_cancel", "account": 1, "client_order_id": 2}][CONTROL:] + [{"op": "new", **order(1, 3, price="12")}]
        stream.send(both)
        said = stream.until(lambda m: any(r.get("client_order_id") == 3 for r in m.get("reports", [m])), 10)
        if "shard_recovering" not in str(said):
            raise NotStaged(f"the order was not refused: {said}")
        copies = [("orders", order(1, 3, price="12", first_sent=first_sent))]
    else:
        replaces = [dict(account=1, client_order_id=n, pair="GOLD-EUR", target_client_order_id=1, price=p, quantity="1") for n, p in ((2, "11"), (3, "12"))][CONTROL:]
        firsts = [c.call("POST", "replaces", r) for r in replaces]
        if any(status != 503 for status, _ in firsts):
            raise NotStaged(f"the replaces were not refused: {firsts}")
        copies = [("replaces", {**r, "resent": True}) for r in replaces]
    c.resume(*twins)
    answers = [c.decided("POST", path, fields) for path, fields in copies]
    prices = [o["price"] for o in c.decided("GET", "orders", {"account": 1})[1]["orders"]]
    return answers[-1][0] != 200, f"expected the last request to be accepted, and an order at 12; got {[(s, a.get('error')) for s, a in answers]}, and orders at {prices}"


main(stage, 240)
