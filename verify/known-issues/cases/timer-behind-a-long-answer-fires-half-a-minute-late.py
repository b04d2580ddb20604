#!/usr/bin/python3
"""A WebSocket asks for its 400 open orders, and sets cancel on disconnect (1 s) before it has read them. From then on nothing that it sends arrives.
It reads the orders and the timer's confirmation. Its orders must go within a few seconds. With `control` it has 100 orders."""
import sys
import time

sys.dont_write_bytecode = True
from testbed import NotStaged, Stream, main, order

COUNT = 100 if "control" in sys.argv else 400


class CutUplink:
    def __init__(self, link):
        self.settimeout, self.recv, self.sendall = link.settimeout, link.recv, lambda _: None


def stage(cluster):
    cluster.start("--set", "failure_timeout_ms=1000")
    cluster.deposit([(1, "EUR", 1000000)], "first")
    for number in range(1, COUNT + 1):
        cluster.decided("POST", "orders", order(1, number))

    def count():
        return len(cluster.decided("GET", "orders", {"account": 1})[1]["orders"])

    if count() != COUNT:
        raise NotStaged("not all orders rest")
    stream = Stream(cluster.http[0], cluster.key(), session="desk", accounts="1")
    stream.until(lambda m: m["type"] == "ready", 20)
    stream.send({"op": "orders", "id": "o", "account": 1})
    time.sleep(0.3)
    stream.send({"op": "cancel_on_disconnect", "id": "t", "account": 1, "timeout_ms": 1000})
    stream.link, cut = CutUplink(stream.link), time.monotonic()
    reply = stream.until(lambda m: m.get("id") == "t", 5)
    if not reply or reply["type"] != "reply":
        raise NotStaged(f"the timer got {reply}")
    while count() and time.monotonic() < cut + 45:
        time.sleep(0.2)
    took = time.monotonic() - cut
    return took > 8, f"the timer was confirmed ({reply}), and the orders stood for {took:.1f} s after the client's last byte"


main(stage, 150)
