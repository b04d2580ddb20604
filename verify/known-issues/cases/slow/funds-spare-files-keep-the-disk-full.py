#!/usr/bin/env python3
"""After a consumer's outage has filled a funds member's budget, trading does not resume: trimming frees nothing.

Funds keeps up to four trimmed segments as spare files, whatever the budget, and counts them and one more as used. With the default
segment of 64 MiB that is up to 320 MiB, and only new entries use spares up. So under a budget of about 500 MiB or less, the member
stays at three quarters with nothing left to trim, and orders are refused as disk_full, also after a restart.
Sizes here are the defaults' sixteenth to be quick (segment 4 MiB, budget 25 MiB); with "full" only the budget is set, to 400 MiB.
With "control" the budget is twice as large.
"""
import re
import sys
import time

from rig import ORDERS, main, wait_for

MIB = (1 << 20) // (1 if "full" in sys.argv else 16)
BUDGET = (800 if "control" in sys.argv else 400) * MIB


def funds(cluster):
    return {name: (p["disk_bytes"], p["services"][0]["log_end"] - p["services"][0]["log_start"])
            for name, p in cluster.processes().items() if p["role"] == "funds"}


def stage(cluster):
    scaled = {} if "full" in sys.argv else dict(funds_segment_bytes=64 * MIB, segment_bytes=16 * MIB)
    cluster.start(disk_budget_bytes=BUDGET, **scaled)
    cluster.kill(*cluster.holders("transfers"))
    pair = "GOLD-EUR" if cluster.holders("shard-0") else "TIN-EUR"
    rows = "".join(f"{n * 25},{1 + n % 2},new,{n + 1},{pair},buy,limit,ioc,10,1,,{n:048}\n" for n in range(BUDGET // 100))
    sender = cluster.spawn("send", "--file", cluster.file("load.csv", ORDERS.strip() + ",text_id\n" + rows))
    wait_for("a funds member to be short of disk", lambda: re.search(r"funds-. is short of disk", cluster.notes("funds-0")), 400)
    sender.kill()
    print("filled (bytes counted, bytes of log):", funds(cluster))
    cluster.must("up")
    time.sleep(15)
    print("15 s after the consumer is back:", funds(cluster))
    cluster.must("down")
    cluster.must("up")
    time.sleep(15)
    after = funds(cluster)
    cluster.last_id = 10**9
    probe = cluster.spawn("send", "--file", cluster.orders(2000), "--reports", cluster.scratch / "reports.csv", "--timeout", 10)
    time.sleep(12)
    probe.terminate()
    probe.wait()
    reports = (cluster.scratch / "reports.csv").read_text()
    accepted, refused = reports.count("accepted"), reports.count("disk_full")
    used, log = max(after.values())
    return accepted < 4000 and refused > 0, (
        f"expected trading to resume once every consumer had caught up; got {accepted} of 4000 orders accepted in 12 s, and {refused} refusals "
        f"as disk_full, with {used} bytes counted for a funds log of {log} (budget {BUDGET})")


main(stage, 900)
