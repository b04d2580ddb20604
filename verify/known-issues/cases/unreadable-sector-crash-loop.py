#!/usr/bin/env python3
"""One unreadable sector in the middle of a log stops the process, and stops it again at every start.

A disk reports a damaged sector with EIO, until that sector is written again. bad-sector.c does the
same for 4 KiB of the oldest segment. Wrong bytes at the same place are repaired from the other copy; EIO is fatal.
"""
import os, time
from staging import Cluster, end

victim, service = "funds-1", "funds-0"
with Cluster(400, ["--shards=2"], scrub_interval_ms=3000) as k:
    sick = k.bad_sector()
    k.start(victim, **sick)
    k.up()
    k.run("bench", "--accounts=5000", "--rate=5000", "--warmup=1", "--seconds=5", timeout=200)
    folder = f"{k.dir}/data/{victim}/log/{service}"
    os.symlink(f"{folder}/{min(name for name in os.listdir(folder) if name.endswith('.segment'))}", sick["BAD_SECTOR"])

    stops = 0
    for _ in range(4):
        deadline = time.time() + 40
        while time.time() < deadline and k.is_running(victim) and os.path.exists(sick["BAD_SECTOR"]):
            time.sleep(0.2)
        if k.is_running(victim):
            break
        stops += 1
        said = k.notes(victim).strip().splitlines()[-1].replace(k.dir, "D")
        k.start(victim, **sick)
    expected = f"expected {victim} to fetch the bytes from another copy and go on"
    if stops > 1:
        end(1, f"{expected}; it stopped {stops} times in a row, with: {said}")
    if os.path.exists(sick["BAD_SECTOR"]):
        end(2, "could not stage the case: the sector was neither read nor written")
    end(0, f"{expected}; it did")
