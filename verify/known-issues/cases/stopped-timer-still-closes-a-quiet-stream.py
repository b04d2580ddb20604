#!/usr/bin/env python3
"""A WebSocket that once had a short `cancel_on_disconnect` is closed after that short silence for good, whatever it sets later.

The client raises its timeout from 1 s to 60 s, and then does not read for 3 s. With `control` it sets 60 s from the start.
"""
import sys
import time

from testbed import NotStaged, Stream, main


def stage(cluster):
    cluster.start()
    cluster.deposit([(1, "EUR", 1000)], "opening")
    stream = Stream(cluster.http[0], cluster.key())
    stream.until(lambda message: message["type"] == "ready", 10)
    for millis in 60_000 if "control" in sys.argv else 1000, 60_000:
        stream.send({"op": "cancel_on_disconnect", "account": 1, "timeout_ms": millis})
        if not stream.until(lambda message: message["type"] == "reply", 10):
            raise NotStaged("the timer was not set")
    time.sleep(3)
    stream.frame = lambda *_: b""
    closing = stream.until(lambda message: message["type"] == "closing", 0.5)
    return bool(closing), f"expected the connection to outlast 3 s of silence under a timeout of 60 s; got {closing or 'that'}"


main(stage, 120)
