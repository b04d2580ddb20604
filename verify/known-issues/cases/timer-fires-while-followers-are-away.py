#!/usr/bin/env python3
"""Cancel on disconnect cancels the orders of a client that never left, when the leader's two followers are killed and started again.

A renewal's reply is held until its batch commits, and the library (which the WebSocket and FIX doors use) sends no further renewal until it has
that reply. The leader's timers run on meanwhile, so it fires them into its log, and that commits when the followers return.
The WebSocket client here stays connected and answers every ping. With `control` the leader is killed with one follower, which the timer survives.
With `default`, the setting failure_timeout_ms is left alone, and the timer is 200 ms (that needs a quiet host).
"""
import sys
import threading

from testbed import NotStaged, Stream, main, order

CONTROL = "control" in sys.argv
SETTINGS, TIMEOUT_MS, AWAY = ((), 200, 0.5) if "default" in sys.argv else (("--set", "failure_timeout_ms=1000"), 1000, 3)


def stage(cluster):
    cluster.start(*SETTINGS)
    cluster.deposit([(1, "EUR", 100)], "opening")
    stream = Stream(cluster.http[0], cluster.key(), accounts="1", session="firm")
    stream.until(lambda m: m["type"] == "ready", 10)
    stream.send({"op": "new", **order(1, 1)})
    stream.until(lambda m: any(r["event"] == "resting" for r in m.get("reports", [])), 10)
    members = [p for p in cluster.processes() if p["role"] == "funds"]
    victims = [p["name"] for p in sorted(members, key=lambda p: bool(p["leader"]) != CONTROL)[:2]]
    stream.send({"op": "cancel_on_disconnect", "id": 1, "account": 1, "timeout_ms": TIMEOUT_MS})
    if not stream.until(lambda m: m["type"] == "reply", 10):
        raise NotStaged("the timer was not set")

    def removal(seconds):
        return stream.until(lambda m: any(r["event"] == "done" for r in m.get("reports", [])), seconds)

    if removal(3):
        raise NotStaged("the timer fired before the fault")
    cluster.kill(*victims)
    ended = removal(AWAY)
    starting = threading.Thread(target=cluster.run, args=("up",))
    starting.start()
    while not ended and starting.is_alive() and not stream.closed:
        ended = removal(0.2)
    starting.join()
    ended = ended or removal(5)
    if stream.closed:
        raise NotStaged("the connection closed")
    got = next(r for r in ended["reports"] if r["event"] == "done") if ended else None
    return bool(got), f"expected a connected client's order to stay through a restart of {victims}, with a timer of {TIMEOUT_MS} ms; got {got or 'no removal'}"


main(stage, 180)
