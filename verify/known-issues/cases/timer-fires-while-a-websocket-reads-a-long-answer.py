#!/usr/bin/python3
"""A WebSocket with cancel on disconnect (1 s) asks for its 20,000 open orders, about 3 MB, over a link of 5 Mbit/s. It reads without a break,
and answers every ping as it arrives. Its orders must stay. With `control` the link is not slowed."""
import sys
import time

sys.dont_write_bytecode = True
from testbed import NotStaged, Stream, main, order

BYTES_PER_SECOND = 10**10 if "control" in sys.argv else 625_000
COUNT = 20_000


class SlowLink:
    def __init__(self, link):
        self.link, self.settimeout = link, link.settimeout

    def sendall(self, data):
        try:
            self.link.sendall(data)
        except OSError:
            pass  # The gateway has hung up, and what it sent before can still be read.

    def recv(self, _):
        data = self.link.recv(16384)
        time.sleep(len(data) / BYTES_PER_SECOND)
        return data


def stage(cluster):
    cluster.start("--set", "failure_timeout_ms=1000")
    cluster.deposit([(1, "EUR", 1000000)], "first")
    loader = Stream(cluster.http[0], cluster.key(), accounts="none")
    loader.until(lambda m: m["type"] == "ready", 20)
    for start in range(1, COUNT, 200):
        loader.send([{"op": "new", **order(1, n)} for n in range(start, start + 200)])
        loader.until(lambda m: any(r["client_order_id"] == start + 199 for r in m.get("reports", [])), 20)
        time.sleep(0.05)

    def count():
        return len(cluster.decided("GET", "orders", {"account": 1})[1]["orders"])

    if count() != COUNT:
        raise NotStaged("not all orders rest")
    stream = Stream(cluster.http[0], cluster.key(), session="desk", accounts="1")
    stream.link = SlowLink(stream.link)
    stream.until(lambda m: m["type"] == "ready", 20)
    stream.send({"op": "cancel_on_disconnect", "id": "t", "account": 1, "timeout_ms": 1000})
    if stream.until(lambda m: m.get("id") == "t", 20)["type"] != "reply" or stream.until(lambda m: m.get("reports") or "error" in m, 3):
        raise NotStaged("the timer does not run quietly")
    began = time.monotonic()
    stream.send({"op": "orders", "id": "o", "account": 1})
    stream.until(lambda m: m.get("id") == "o", 30)
    took = time.monotonic() - began
    closing = stream.until(lambda m: m["type"] == "closing", 3)
    left = count()
    return left < COUNT, f"the answer took {took:.1f} s, and was followed by {closing}; {left} of {COUNT} orders are left"


main(stage, 200)
