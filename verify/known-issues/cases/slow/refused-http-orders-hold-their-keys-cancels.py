#!/usr/bin/env python3
"""A shard is down until funds rations its log. One program keeps sending refused orders, and an HTTP cancel of its key, on another connection, gets 504.

With `control` the order and its cancel have another key.
"""
import itertools
import secrets
import sys
import threading
import time

from testbed import NotStaged, Stream, main, order

MIB = 1 << 20
SETTINGS = dict(failure_timeout_ms=1000, disk_budget_bytes=16 * MIB, segment_bytes=MIB, shard_replay_bytes=MIB, funds_segment_bytes=MIB,
                snapshot_replay_bytes=MIB, snapshot_pinned_bytes=2 * MIB, snapshot_interval_ms=3000)
ids = itertools.count(2)


def fill_the_log(c):
    """With cancels, which a dead shard's pair still accepts."""
    stream = Stream(c.http[1], c.key("keys/filler"), accounts="none")
    if not stream.until(lambda message: message["type"] == "ready", 30):
        raise NotStaged("the stream was not ready")
    while True:
        stream.send([dict(op="cancel", account=2, pair="TIN-EUR", client_order_id=next(ids), target_client_order_id=1,
                          label=secrets.token_hex(24)) for _ in range(300)])
        reports = []
        while len(reports) < 300:
            message = stream.next(30)
            if message is None:
                raise NotStaged("cancels got no answer")
            reports += message.get("reports", ())
        if any(report.get("reason") == "disk_full" for report in reports):
            return stream.link.close()


def stage(c):
    c.start(*(word for name, value in SETTINGS.items() for word in ("--set", f"{name}={value}")))
    c.deposit([(account, "EUR", 1000) for account in (1, 2, 3)], "opening")
    c.must("key", "issue", "filler", "--access", "trade", "--accounts", "all")
    c.must("pair", "add", "SHUT", "--base", "GOLD", "--quote", "TIN", "--tick-size", "0.01", "--lot-size", "1", "--state", "halted")
    busy, quiet = c.key(), c.key("operator" if "control" in sys.argv else "trader")
    c.decided("POST", "orders", order(1, 1), key=quiet)
    c.kill(*(process["name"] for process in c.processes() if 1 in process["shards"]))
    fill_the_log(c)

    def post(pair):
        while True:
            c.call("POST", "orders", order(3, next(ids), pair=pair), key=busy)

    def stream():
        socket = Stream(c.http[1], busy, accounts="none")
        socket.next(30)
        while not socket.closed:
            socket.send({"op": "new", **order(3, next(ids))})
            socket.next(30)

    for number in range(300):
        threading.Thread(target=post, args=[("GOLD-EUR", "SHUT")[number % 2]], daemon=True).start()
    for _ in range(40):
        threading.Thread(target=stream, daemon=True).start()
    time.sleep(20)
    status = c.call("POST", "cancels", dict(account=1, client_order_id=next(ids), pair="GOLD-EUR", target_client_order_id=1), key=quiet)[0]
    return status != 200, f"expected the cancel of an open order to be accepted; got {status}"


main(stage, 330)
