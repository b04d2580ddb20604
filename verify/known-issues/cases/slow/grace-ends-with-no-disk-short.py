#!/usr/bin/env python3
"""README: the logs reach back "at least 30 seconds". docs/faults.md: a gap can come sooner only "while a disk is short".

Retention drops the whole grace once a process holds a quarter of its budget, although a disk is short only at three quarters. The budget is
scaled down here, so that 25,000 requests a second reach that. A WebSocket stays away for 20 s, and no order is refused meanwhile.
"""

import json
import threading
import time

from testbed import NotStaged, Stream, main

RATE, SECONDS, AWAY_SECONDS = 25_000, 50, 20
HEADER = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"


def stage(cluster):
    cluster.start("--matching", 2, "--set", f"disk_budget_bytes={24 << 20}", "--set", "segment_bytes=262144", "--set", "funds_segment_bytes=524288")
    cluster.deposit([(account, asset, 10_000_000) for account in (1, 2, 3) for asset in ("EUR", "GOLD")], "opening")
    rows = "".join(f"{n * 1_000_000 // RATE},{n % 2 + 1},new,{n},GOLD-EUR,{'buy' if n % 2 else 'sell'},limit,gtc,10,1,\n" for n in range(1, RATE * SECONDS))
    sent = []
    sender = threading.Thread(target=lambda: sent.append(cluster.run("send", "--file", cluster.file("orders.csv", HEADER + rows), "--json")))
    sender.start()
    time.sleep(SECONDS - AWAY_SECONDS - 5)
    cursor = Stream(cluster.http[0], cluster.key(), accounts=3).until(lambda m: m["type"] == "ready", 10)["cursor"]
    time.sleep(AWAY_SECONDS)
    gap = Stream(cluster.http[0], cluster.key(), accounts=3, cursor=cursor).until(lambda m: m["type"] == "gap", 5)
    fullest = max(process["disk_bytes"] for process in cluster.processes())
    sender.join()
    if json.loads(sent[0].stdout.splitlines()[-1])["refused"]:
        raise NotStaged("orders were refused, so a disk may have been short")
    return gap is not None, f"expected no gap after {AWAY_SECONDS} s away; got {gap}, with the fullest disk at {100 * fullest // (24 << 20)}% of its budget"


main(stage, 240)
