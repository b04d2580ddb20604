#!/usr/bin/env python3
"""While partition 1 is down, a stream's list of orders for an account of partition 0 waits for 10 s, and is refused as overloaded.

Two streams of one key ask for the orders of 254 and 2 accounts of partition 1. The second then asks for one of partition 0. With `control` the first asks for 200.
"""
import sys
import time

from testbed import NotStaged, Stream, main


def stage(c):
    c.start("--partitions", 2, "--matching", 2, "--set", "failure_timeout_ms=1000")
    c.deposit([(1, "EUR", 1000), (2, "EUR", 1000)], "opening")
    # The count is for each of the gateway's threads, so some of these share the first one's.
    first, *others = streams = [Stream(c.http[0], c.key(), accounts="none") for _ in range(9)]
    if not all(stream.next(10) for stream in streams):
        raise NotStaged("a stream was not ready")
    c.kill("funds-3", "funds-4")
    time.sleep(3)
    first.send([{"op": "orders", "account": 1 + 2 * n} for n in range(200 if "control" in sys.argv else 254)])
    time.sleep(0.5)
    for n, stream in enumerate(others):
        stream.send([{"op": "orders", "account": 1001 + 4 * n}, {"op": "orders", "account": 1003 + 4 * n}, {"op": "orders", "account": 2, "id": 77}])
    start = time.monotonic()
    answers = [stream.until(lambda message: message.get("id") == 77, 15) or {} for stream in others]
    seconds = time.monotonic() - start
    said = [answer.get("error", answer.get("type")) for answer in answers]
    return set(said) != {"reply"} or seconds > 5, f"after {seconds:.1f} s the lists of account 2 had {said}; over HTTP it gets {c.call('GET', 'orders', {'account': 2})[0]}"


main(stage, 120)
