#!/usr/bin/env python3
"""docs/faults.md: when a clock jumps or drifts, "the venue's time follows the other two members".

One funds member is down and marked out, and the clock of a second is 20 s behind. The two that are left are killed, and started 15 s later.
They take the clock that is nearer to the log's last entry, which is the wrong one. An order is then accepted after its `valid_until`, and trades
with one that has expired. `control` leaves the clock right. Only that one process sees the wrong clock, by a preloaded library.
"""
import struct, subprocess, sys, time

from programs import library
from testbed import NotStaged, main, order


def stage(cluster):
    shim = library("clock.c", cluster.scratch)
    (cluster.scratch / "offset").write_bytes(struct.pack("<q", 0 if "control" in sys.argv else -20))
    micros = lambda: time.time_ns() // 1000
    cluster.start()
    cluster.deposit([(1, "GOLD", 10), (2, "EUR", 1000)], "opening")
    cluster.kill("funds-2")
    time.sleep(6)
    expiry = micros() + 10_000_000
    if cluster.decided("POST", "orders", order(1, 1, "sell", expires_at=expiry))[0] != 200:
        raise NotStaged("the order was not taken")
    cluster.kill("funds-0", "funds-1")
    time.sleep(15)
    for name, preload in ("funds-0", []), ("funds-1", [f"LD_PRELOAD={shim}", f"CLOCK_OFFSET={cluster.scratch}/offset"]):
        subprocess.Popen(["env", "KESTREL_NO_WARM_UP=1", *preload, "./kestrel", "node", "--dir", cluster.folder, name], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if cluster.decided("GET", "balances", dict(account=1))[0] != 200:
        raise NotStaged("the two members did not come back")
    sent = micros()
    status, answer = cluster.decided("POST", "orders", order(2, 1, "buy", valid_until=sent - 5_000_000))
    fills = cluster.decided("GET", "fills", dict(account=1))[1].get("fills")
    trade = f", and it traded {(sent - expiry) / 1e6:.0f} s after the seller's expiry, at a time {(sent - fills[0]['time_us']) / 1e6:.0f} s before it was sent" if fills else ""
    return status == 200, f"expected 422 stale for an order 5 s past its valid_until; got {status} {answer.get('error', '')}{trade}"


main(stage, 150)
