#!/usr/bin/python3
"""Settlement is down. A WebSocket with cancel on disconnect (2 s) sends 400 orders and cancels a second, asks for its `fills` 40 times a second,
reads everything and answers every ping. Trading needs no settlement, so its standing order must stay. With `control` settlement is up."""
import sys
import time

sys.dont_write_bytecode = True
from testbed import NotStaged, Stream, main, order


def stage(cluster):
    cluster.start("--set", "failure_timeout_ms=1000")
    cluster.deposit([(1, "EUR", 1000000)], "first")
    twins = [each["name"] for each in cluster.processes() if each["name"].startswith("settle")]
    stream = Stream(cluster.http[0], cluster.key(), session="desk", accounts="1")
    stream.until(lambda m: m["type"] == "ready", 20)
    stream.send({"op": "cancel_on_disconnect", "id": "t", "account": 1, "timeout_ms": 2000})
    stream.until(lambda m: m.get("id") == "t", 20)
    stream.send({"op": "new", **order(1, 1)})
    if not stream.until(lambda m: any(r["event"] == "resting" for r in m.get("reports", [])), 20):
        raise NotStaged("the order does not rest")
    if "control" not in sys.argv:
        cluster.kill(*twins)
    began = answered = time.monotonic()
    number, longest = 1, 0
    while time.monotonic() - began < 20:
        batch = [{"op": "fills", "id": "f", "account": 1, "limit": 10}]
        for _ in range(5):
            number += 2
            batch += [{"op": "new", **order(1, number)},
                      {"op": "cancel", "account": 1, "client_order_id": number + 1, "pair": "GOLD-EUR", "target_client_order_id": number}]
        stream.link.settimeout(10)
        stream.send(batch)
        due = time.monotonic() + 0.025
        while message := stream.next(max(0, due - time.monotonic())):
            for report in message.get("reports", []):
                if report["event"] == "accepted":
                    answered = time.monotonic()
                if report["client_order_id"] == 1 and report.get("removal") == "disconnect":
                    return True, (f"after {time.monotonic() - began:.1f} s the live connection was told that its order was cancelled for "
                                  f"`disconnect`; its orders and cancels had had no answer for {longest:.1f} s")
        longest = max(longest, time.monotonic() - answered)
        if stream.closed:
            raise NotStaged("the stream closed")
    return False, f"the order stayed for 20 s; the longest wait for an answer was {longest:.1f} s"


main(stage, 200)
