#!/usr/bin/env python3
"""While funds rations its log, sixteen FIX sessions use up their key's overdraft, and no connection of that key can cancel.

A shard is down until refusals have nearly filled the funds budget, which is small only to save time. The sessions each send up to 500 orders
a second, and log on again when they are dropped. The key cancels open orders of the healthy shard over HTTP. With `control` the sessions have another key.
"""
import sys
import threading
import time

from testbed import Fix, Stream, main, order

BUDGET = 2 << 20


def stage(c):
    c.start(*(f"--set={s}" for s in ("failure_timeout_ms=2000", "link_timeout_ms=10000", f"disk_budget_bytes={BUDGET}",
                                      "funds_segment_bytes=65536", "segment_bytes=32768")))
    c.deposit([(a, "EUR", 10**8) for a in range(1, 9)], "opening")
    c.must("key", "issue", "other", "--access", "trade", "--accounts", "all")
    other = c.key("keys/other")
    for n in range(1, 41):
        c.decided("POST", "orders", order(3, n, pair="TIN-EUR"))
    c.pause("matching-0", "matching-1")

    def held():
        total = 0
        for file in (c.folder / "data/funds-0").rglob("*"):
            try:
                total += file.stat().st_size if file.is_file() else 0
            except OSError:
                pass
        return total

    def timed(path, fields, method="POST", **more):
        began = time.monotonic()
        status, answer = c.call(method, path, fields, **more)
        return status, answer.get("was_running"), round(time.monotonic() - began, 2)

    filled = threading.Event()

    def fill(k):
        stream, n = Stream(c.http[k % 2], other, accounts="none"), 10**6 * (k + 1)
        stream.until(lambda m: m["type"] == "ready", 10)
        while not filled.is_set():
            n += 1
            stream.send(dict(op="new", **order(7, n)))
            stream.next(2)

    for k in range(4):
        threading.Thread(target=fill, args=(k,), daemon=True).start()
    # Rations show in that even a read waits for a serving.
    while held() < 0.7 * BUDGET or min(timed("status", dict(account=8, client_order_id=9), "GET")[2] for _ in range(5)) < 0.04:
        time.sleep(1)
    filled.set()
    time.sleep(3)

    end = time.monotonic() + 55

    def trade(name):
        n = 0
        while time.monotonic() < end:
            try:
                session = Fix(c.fix[0], other if "control" in sys.argv else c.key(), name, logon=[(141, "Y"), (9002, "6")])
                session.next(15)
                while time.monotonic() < end and not session.closed:
                    for _ in range(10):
                        n += 1
                        session.buy(6, f"{name}-{n}")
                    list(iter(lambda: session.next(0.02), None))
            except OSError:
                pass
            time.sleep(1)

    for k in range(16):
        threading.Thread(target=trade, args=(f"F{k}",), daemon=True).start()
    cancels = []
    while time.monotonic() < end:
        time.sleep(3)
        n = len(cancels) + 1
        cancels.append(timed("cancels", dict(account=3, client_order_id=100 + n, pair="TIN-EUR", target_client_order_id=n), gateway=1)[::2])
    print(f"funds-0 holds {held()} bytes of a budget of {BUDGET}")
    return any(status != 200 for status, _ in cancels), f"expected every cancel to get 200; (status, seconds): {cancels}"


main(stage, 300)
