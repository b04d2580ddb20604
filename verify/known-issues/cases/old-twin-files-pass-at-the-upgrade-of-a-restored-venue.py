#!/usr/bin/env python3
"""On a venue that 0.4.0 restored, a matching process has log/ and snapshots/ from before the restore at its first start with 0.5.0.

They are taken for the venue's. The cluster file and the folders are made to look as 0.4.0 left them: they name no history, and
none has been admitted. With `control` the folder is admitted first, and the files are refused.
"""
import re
from venue import *

with scratch() as tmp:
    old = Venue(tmp / "old").create(snapshot_interval_ms=2000).fund()
    old.trade(10)
    old.run("backup", "--to", tmp / "backup")
    old.trade(200)
    time.sleep(5)
    old.run("down")
    venue = Venue(tmp / "restored")
    venue.restore(tmp / "backup", "--no-archive")
    file = venue.dir / "cluster.toml"
    file.write_text(re.sub(r"history = .*\n", "", file.read_text()))
    venue.run("up")
    twin = next(name for name, p in venue.processes().items() if any(s["name"] == "shard-0" for s in p.get("services") or ()))
    venue.kill(twin)
    if not CONTROL:
        (venue.dir / "data" / twin / "admitted").unlink()
    for part in "log", "snapshots":
        shutil.rmtree(venue.dir / "data" / twin / part, ignore_errors=True)
        shutil.copytree(old.dir / "data" / twin / part, venue.dir / "data" / twin / part)
    venue.run("up", "--timeout", 20, check=False)
    refused = "belongs to another history" in venue.notes(twin)
    verdict(int(not refused), f"expected {twin} to be refused; refused: {refused}; it said: {venue.notes(twin).splitlines()[-1][:200]}")
