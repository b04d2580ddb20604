#!/usr/bin/env python3
"""While the archive is away, funds members hold their logs. One that restarts trims all of that in its first turn of upkeep.

The disks are nowhere near their budget. The many accounts make the state load for long enough that the shards' pins come first.
"""
from venue import *

with scratch() as tmp:
    venue = Venue(tmp / "venue").create(funds_segment_bytes=262144, snapshot_interval_ms=2000).fund()
    venue.transfer("deposit", "many", [(n, "USD", 1) for n in range(100, 1_000_000)])
    venue.run("backup", "--to", tmp / "backup")
    time.sleep(2)
    archive = venue.dir / "archive"
    archive.rename(tmp / "storage")
    archive.symlink_to(tmp / "away")
    venue.trade(15000, rate=5000)
    time.sleep(3)
    venue.trade(500)
    time.sleep(5)
    starts = lambda: [p["services"][0]["log_start"] for p in venue.processes().values() if p["role"] == "funds"]
    before = starts()
    venue.run("restart", "funds-0", "funds-1", "funds-2")
    after = starts()
    archive.unlink()
    (tmp / "storage").rename(archive)
    time.sleep(4)
    cut = "later entries" in kestrel("restore", "--from", tmp / "backup").stderr
    verdict(int(before != after), f"expected the logs to go on starting at {before}; got {after}, and a restore that stops short: {cut}")
