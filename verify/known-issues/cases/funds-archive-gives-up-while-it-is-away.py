#!/usr/bin/env python3
"""While the archive is away, funds members hold their logs for it only up to half of their disk budget.

They then trim what it lacks, so until the next backup a restore loses all that follows. The budget is small only to save time.
"""
from venue import *

with scratch() as tmp:
    venue = Venue(tmp / "venue").create(disk_budget_bytes=8 << 20, funds_segment_bytes=256 << 10, segment_bytes=256 << 10, snapshot_interval_ms=2000).fund()
    venue.run("backup", "--to", tmp / "backup")
    time.sleep(2)
    archive = venue.dir / "archive/funds-0"
    archive.rename(tmp / "storage")
    archive.symlink_to(tmp / "away")
    logs = lambda: [p["services"][0] for p in venue.processes().values() if p["role"] == "funds"]
    archived = max(log["log_end"] for log in logs())
    while min(log["log_start"] for log in logs()) <= archived:
        sent = venue.run("send", "--file", venue.orders(40_000), "--timeout", 5, check=False)
        if sent.returncode and any(p["role"] == "funds" and p["disk_bytes"] > 6 << 20 for p in venue.processes().values()):
            verdict(0, "expected the members to hold their logs until their disks were short; they did")
    archive.unlink()
    (tmp / "storage").rename(archive)
    time.sleep(4)
    check = kestrel("restore", "--from", tmp / "backup", check=False)
    verdict(1, f"expected the members to hold their logs from {archived}; all have trimmed that, and restore says: {check.said[-150:]}")
