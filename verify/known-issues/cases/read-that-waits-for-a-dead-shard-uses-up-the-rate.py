#!/usr/bin/python3
"""A key that stays within its rate must not get 429.

A key may make 10 calls a second. While a shard is down, it asks once for the closed orders of each of four accounts, and then reads a balance twice a second.
With `control` the shard is up."""
import sys
import threading
import time
from collections import Counter

sys.dont_write_bytecode = True
from testbed import main


def stage(cluster):
    cluster.start("--matching", 4, "--set", "failure_timeout_ms=1000")
    cluster.deposit([(n, "EUR", 1000) for n in range(1, 5)], "first")
    cluster.must("key", "issue", "firm", "--access", "trade", "--accounts", "1-4", "--rate", 10)
    key = cluster.key("keys/firm")
    cluster.decided("GET", "balances", {"account": 1}, key=key)
    if "control" not in sys.argv:
        cluster.kill(*[p["name"] for p in cluster.processes() if p["role"] == "matching" and 0 in p["shards"]])
    time.sleep(3)
    got = Counter()

    def read(path, account):
        status, answer = cluster.call("GET", path, {"account": account}, key=key)
        got[path, status, answer.get("error")] += 1

    readers = [threading.Thread(target=read, args=("orders/closed", n)) for n in range(1, 5)]
    for reader in readers:
        reader.start()
    for _ in range(18):
        time.sleep(0.5)
        read("balances", 1)
    for reader in readers:
        reader.join()
    return any(status == 429 for _, status, _ in got), f"22 reads in 9 s got {dict(got)}"


main(stage, 150)
