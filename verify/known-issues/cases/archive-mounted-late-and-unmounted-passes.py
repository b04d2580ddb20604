#!/usr/bin/env python3
"""The archive's storage is mounted after the first start, and unmounted before its first use. The mount point passes for the archive.

Settlement trims its log into the mount point, so with the storage back the ledger cannot be read. `control` leaves it mounted.
It needs root, and mounts only in a namespace of its own.
"""
import os
import subprocess
import sys
import time

from venue import CONTROL, Venue, scratch, verdict

TRADES = 3000

if "inside" not in sys.argv:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        verdict(2, "could not stage the case: it needs root")
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv, "inside"])


def must(*words):
    if subprocess.run(words).returncode:
        verdict(2, f"could not stage the case: {words[0]} failed")


with scratch() as folder:
    venue = Venue(folder / "k").create(segment_bytes=16384, snapshot_interval_ms=1000, resume_grace_ms=1000)
    storage, archive = folder / "storage", venue.dir / "archive"
    storage.mkdir()
    must("mount", "--bind", storage, archive)
    time.sleep(3)
    if not CONTROL:
        must("umount", "--lazy", archive)
    venue.fund().trade(TRADES, rate=3000)
    time.sleep(10)
    if not CONTROL:
        must("mount", "--bind", storage, archive)
    time.sleep(3)
    listed = venue.run("trades", check=False)
    must("umount", "--lazy", archive)
    count = max(0, len(listed.stdout.splitlines()) - 1)
    hidden = len(list(archive.glob("ledger/*")))
    verdict(int(hidden > 0 and count < TRADES), f"expected {TRADES} trades with the storage mounted; got {count}, and {hidden} "
            f"of the ledger's files lie under the mount point. {listed.said[-200:] if listed.returncode else ''}")
