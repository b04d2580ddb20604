#!/usr/bin/env python3
"""docs/sizing.md: processes on one host divide its memory, or are given memory_bytes, and funds' limits keep them within that.

Each process gets 1.5 GiB, and the accounts take about a quarter of it. One member is then paused for a second, while it leads under light
traffic, again and again. Each time it loads a second copy of its state, and the heap, which may reach 75% of the host, never collects the old one.
"""

import itertools
import threading
import time

import testbed
from testbed import NotStaged, Stream, main, order

SHARE_MIB, ACCOUNTS, RELOADS = 1536, 900_000, 6


def stage(cluster):
    testbed.ASSETS += "ZINC,6\nLEAD,6\n"
    cluster.start("--matching", 2, "--gateways", 1, "--set", f"memory_bytes={SHARE_MIB << 20}")
    cluster.deposit([(account, asset, 1000) for account in range(1, ACCOUNTS + 1) for asset in ("GOLD", "EUR", "TIN", "ZINC", "LEAD")], "opening")
    stream, ids, stop = Stream(cluster.http[0], cluster.key(), accounts="none"), itertools.count(1), threading.Event()

    stream.until(lambda message: message["type"] == "ready", 20)

    def trade():
        while not stop.is_set() and not stream.closed:
            stream.send({"op": "new", **order(1, next(ids), tif="ioc")})
            stream.until(lambda _: False, 0.001)

    threading.Thread(target=trade, daemon=True).start()
    sizes = [cluster.resident_mib("funds-0")]
    for _ in range(4 * RELOADS):
        cluster.run("hand-over", "--to", "funds-0", "--timeout", 10)
        cluster.pause("funds-0")
        time.sleep(1)
        cluster.resume("funds-0")
        time.sleep(1)
        while any(process["state"] != "live" for process in cluster.processes()):
            time.sleep(0.5)
        if cluster.notes("funds-0").count("loading its state again") >= len(sizes):
            sizes.append(cluster.resident_mib("funds-0"))
        if len(sizes) > RELOADS:
            break
    stop.set()
    if len(sizes) <= RELOADS and max(sizes) <= SHARE_MIB:
        raise NotStaged(f"only {len(sizes) - 1} reloads")
    return max(sizes) > SHARE_MIB, f"expected funds-0 to stay within its {SHARE_MIB} MiB; got {sizes} MiB resident, at first and after each reload"


main(stage, 420)
