#!/usr/bin/env python3
"""A running funds member's log folder is removed. It goes on writing to the deleted files, and counts as a copy of what it acknowledges."""
import shutil
import time

from testbed import NotStaged, main, order


def stage(cluster):
    cluster.start()
    cluster.deposit([(1, "EUR", 1000)], "opening")
    member = next(p["name"] for p in cluster.processes() if p["role"] == "funds" and not p["leader"])
    log = cluster.folder / "data" / member / "log"
    shutil.rmtree(log)
    for number in range(1, 41):
        if cluster.decided("POST", "orders", order(1, number))[0] != 200:
            raise NotStaged("an order was not taken")
        time.sleep(0.5)
    state = next(p["state"] for p in cluster.processes() if p["name"] == member)
    files = len(list(log.glob("*/*.segment")))
    return state == "live" and not files, f"expected {member} to stop, or to mend its log; after 20 s it is {state}, with {files} files of log"


main(stage, 120)
