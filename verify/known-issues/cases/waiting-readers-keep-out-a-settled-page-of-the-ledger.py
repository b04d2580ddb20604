#!/usr/bin/python3
"""Searches that wait for a dead shard must keep out none that needs no shard.

A shard dies with an accepted order. Eight keys each poll /v1/ledger at its end, one call at a time. A ninth key asks for the ledger's first page,
which was settled long before. It must get it. With `control` the shard is dead too, but nobody else polls."""
import sys
import threading
import time
from collections import Counter

sys.dont_write_bytecode = True
from testbed import NotStaged, main, order


def stage(cluster):
    cluster.start("--matching", 4, "--set", "failure_timeout_ms=1000")
    cluster.deposit([(n, "EUR", 1000) for n in range(1, 80000)], "first")
    cluster.deposit([(1, "EUR", 1)], "second")
    for n in range(8):
        cluster.must("key", "issue", f"firm{n}", "--access", "read", "--accounts", "1-2")
    keys = [cluster.key(f"keys/firm{n}") for n in range(8)]
    if not (first := cluster.decided("GET", "ledger", {})[1]).get("more"):
        raise NotStaged(f"the ledger has one page: {str(first)[:200]}")
    over, theirs = threading.Event(), Counter()

    def poll(key):
        place = {}
        while not over.wait(0.2):
            status, page = cluster.call("GET", "ledger", place, key=key)
            theirs[status, page.get("error")] += 1
            place = {"cursor": page["cursor"]} if status == 200 else place

    twins = [p["name"] for p in cluster.processes() if p["role"] == "matching" and 0 in p["shards"]]
    cluster.pause(*twins)
    for number, pair in enumerate(("GOLD-EUR", "TIN-EUR"), 1):
        cluster.call("POST", "orders", order(1, number, pair=pair), timeout=0.3)
    cluster.kill(*twins)
    cluster.paused.clear()
    for key in [] if "control" in sys.argv else keys:
        threading.Thread(target=poll, args=(key,), daemon=True).start()
    time.sleep(8)
    mine = Counter()
    for _ in range(20):
        status, page = cluster.call("GET", "ledger", {})
        mine[status, page.get("error")] += 1
        time.sleep(0.4)
    over.set()
    return mine[200, None] < 18, f"the reads of the first page got {dict(mine)}, and the other keys' polls {dict(theirs)}"


main(stage, 180)
