#!/usr/bin/python3
"""funds.md: alone, one key may have seven eighths of the memory for orders in matching. faults.md: a key that fills a table is the only one refused.

Two shards share a matching process, whose heap is small only to make this quick. One key fills the first with stops and cancels them, fills the second with orders,
and then fills the first again. Another key, which has nothing, then places 100 orders on the second. None may be refused. The control leaves the stops out.
"""
import collections
import itertools

from venue import *

ids = itertools.count(1)


def answers(stream, operations):
    stream.reports.clear()
    for first in range(0, len(operations), 100):
        stream.run(stream.socket.send(json.dumps([dict(op="new", **terms) for terms in operations[first:first + 100]])))

    def answered():
        return [r.get("reason", "accepted") for r in list(stream.reports) if r["event"] in ("accepted", "refused", "rejected")]

    until(lambda: len(answered()) >= len(operations), "the orders are answered", 30)
    return collections.Counter(answered())


def fill(stream, pair, **more):
    total = 0
    while accepted := answers(stream, [order(1, next(ids), "buy", 10, 1, pair, **more) for _ in range(4000)])["accepted"]:
        total += accepted
    say(f"the first key placed {total} {'stops' if more else 'orders'} on {pair}")


def scenario():
    kestrel("init", "--test", "--pairs", file("pairs.csv", TWO_PAIRS), "--shards", 2, "--base-port", BASE + 10, "--set", "own_cores=0", "--set", "failure_timeout_ms=400")
    for options in (folder / "jvm").glob("matching*"):
        options.write_text(options.read_text() + f"\n-Xmx{os.environ.get('HEAP', '128m')}\n")
    kestrel("up")
    gateways[:] = [p["endpoints"]["http"].split("//")[1] for p in processes() if p["role"] == "gateway"]
    deposit((1, 2), amount=10**10)
    kestrel("key", "issue", "heavy", "--access", "trade", "--accounts", 1, "--rate", 0, "--open-orders", 0)
    kestrel("key", "issue", "light", "--access", "trade", "--accounts", 2)
    heavy, light = Stream("accounts=1", key="heavy"), Stream("accounts=2", key="light")
    if not CONTROL:
        fill(heavy, "X-Q", type="stop_limit", stop_price="10000")
        saved("mass-cancels", dict(account=1, client_order_id=next(ids)), key="heavy")
        until(lambda: not saved("orders?account=1", key="heavy")["orders"], "the stops have gone")
        time.sleep(1)
    fill(heavy, "Y-Q")
    fill(heavy, "X-Q")
    time.sleep(1)
    got = answers(light, [order(2, next(ids), "buy", 10, 1, "Y-Q") for _ in range(100)])
    return int(got["at_capacity"] > 0), f"the other key's first 100 orders got {dict(got)}"


conclude(scenario)
