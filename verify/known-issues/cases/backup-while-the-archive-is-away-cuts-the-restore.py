#!/usr/bin/env python3
"""A routine backup is taken while the archive's storage is unmounted. Funds then says that the archive works again, writes into
the empty mount point, and trims. With the storage back, a restore from that backup lacks the later trades.
`control`: no backup during the outage.
"""
from venue import *

with scratch() as tmp:
    old = Venue(tmp / "old").create("--gateways", 1, funds_segment_bytes=131072, snapshot_interval_ms=1000, resume_grace_ms=0).fund()
    archive, last = old.dir / "archive", tmp / "monday"
    old.run("backup", "--to", last)
    old.trade(1000)
    time.sleep(2)
    archive.rename(tmp / "storage")
    archive.mkdir()
    old.trade(1000)
    time.sleep(2)
    if "storage is away" not in old.notes("funds-0"):
        verdict(2, "could not stage the case: the outage was not noticed")
    if not CONTROL:
        last = tmp / "tuesday"
        old.run("backup", "--to", last)
    for _ in range(4):
        old.trade(3000)
        time.sleep(2)
    archive.rename(tmp / "under-the-mount")
    (tmp / "storage").rename(archive)
    old.trade(1000)
    time.sleep(5)
    print(*(line for line in old.notes("funds-0").splitlines() if "archiv" in line), sep="\n")
    trades = len(old.table("trades"))
    old.run("down")

    new = Venue(tmp / "new")
    warned = "later entries" in new.restore(last).stderr
    new.run("up")
    kept = len(new.table("trades"))
    verdict(int(kept < trades), f"expected all {trades} trades after the restore; got {kept}, with a warning from restore: {warned}")
