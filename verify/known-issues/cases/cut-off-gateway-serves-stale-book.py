#!/usr/bin/env python3
"""docs/promises.md: market data "is the same on every gateway". docs/faults.md: a network cut never breaks a promise.

One gateway is cut from the matching processes, while the market trades on through the other. Its market feed stays open and silent, so a
subscriber keeps a book that is wrong, with no sign of it. Needs root and nft: it runs in a network namespace of its own.
"""

import subprocess
import time

from programs import enter_namespaces
from testbed import NotStaged, Stream, main, order

GROUP, CUT_SECONDS = 4242, 40


def stage(cluster):
    cluster.start("--matching", 2)
    cluster.deposit([(1, "GOLD", 1000), (2, "EUR", 100_000)], "opening")
    cluster.kill("gateway-0")
    time.sleep(1)
    subprocess.run(["./kestrel", "up", "--dir", cluster.folder], group=GROUP, check=True, capture_output=True, timeout=120)
    cluster.decided("POST", "orders", order(1, 1, "sell", "10"))
    time.sleep(1)
    feeds = [Stream(address, cluster.key(), "market", pairs="GOLD-EUR") for address in cluster.http]
    if not all(feed.until(lambda m: m["type"] == "depth" and m["asks"], 20) for feed in feeds):
        raise NotStaged("no first depth")

    ports = ", ".join(p["address"].split(":")[1] for p in cluster.processes() if p["role"] == "matching")
    rules = f"table ip cut {{ chain out {{ type filter hook output priority 0; meta skgid {GROUP} tcp dport {{ {ports} }} drop; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(5)
    cluster.decided("POST", "orders", order(2, 1, "buy", "10"), gateway=1)
    cluster.decided("POST", "orders", order(1, 2, "sell", "50"), gateway=1)
    if not feeds[1].until(lambda m: m["type"] == "update" and m["trades"], 10):
        raise NotStaged("the sound gateway showed no trade")
    heard = feeds[0].next(CUT_SECONDS)
    late = Stream(cluster.http[0], cluster.key(), "market", pairs="GOLD-EUR").next(8)
    print("a new subscriber there gets:", late)
    print("GET /v1/depth there gets:", cluster.call("GET", "depth", {"pair": "GOLD-EUR"}))
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    silent = heard is None and not feeds[0].closed
    stale = bool(late) and late["type"] == "depth" and late["asks"][0]["price"] == "10"
    return silent or stale, (
        f"expected the cut-off gateway's feed to close or say so; got {'silence on an open socket' if silent else heard or 'a close'} "
        f"for {CUT_SECONDS} s, and a new subscriber {'was given' if stale else 'was not given'} the old book")


enter_namespaces()
main(stage, 240)
