#!/usr/bin/env python3
"""`process remove` empties a process that has a host to itself. An isolated shard then moves there, so the process can never be removed.

With `control` no shard is isolated.
"""
from venue import *

with scratch() as tmp:
    venue = Venue(tmp / "venue")
    venue.run("init", "--pairs", venue.file("pairs.csv", PAIRS), "--shards", 2, "--hosts", "127.0.0.2,127.0.0.3,127.0.0.4", "--no-tls", "--set", "own_cores=0", "--base-port", BASE_PORT or 27000)
    venue.run("up")
    venue.fund()
    for port in 40, 45:
        venue.run("process add", "matching", "--host", f"127.0.0.{port}", "--base-port", (BASE_PORT or 27000) + port)
    venue.run("process add", "spare", "--host", "127.0.0.2", "--base-port", (BASE_PORT or 27000) + 50)
    if not CONTROL:
        print(venue.run("shard isolate", "BTC-USD", "--timeout", 60).stdout.strip())
    tries = []
    while len(tries) < 2 and not (tries and tries[-1].returncode == 0):
        tries.append(venue.run("process remove", "matching-3", "--timeout", 25, check=False))
        print(tries[-1].said)
    time.sleep(2)
    audit = venue.run("audit", check=False)
    verdict(int(tries[-1].returncode != 0 or audit.returncode != 0), f"expected matching-3 to be removed and a passing audit; got exit codes {[each.returncode for each in tries]}, and audit: {audit.said[-150:]}")
