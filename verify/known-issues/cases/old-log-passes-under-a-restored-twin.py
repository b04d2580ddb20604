#!/usr/bin/env python3
"""A matching process of a restored venue starts with log/ and snapshots/ from before the restore, as from a disk of their own.

The rest of its folder is of the new history, so it is not refused. With `control` its whole folder is old, and it is.
"""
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
    venue.run("up")
    twin = next(name for name, p in venue.processes().items() if any(s["name"] == "shard-0" for s in p.get("services") or ()))
    venue.kill(twin)
    for part in [""] if CONTROL else ["log", "snapshots"]:
        shutil.rmtree(venue.dir / "data" / twin / part)
        shutil.copytree(old.dir / "data" / twin / part, venue.dir / "data" / twin / part)
    venue.run("up", "--timeout", 20, check=False)
    time.sleep(5)
    ended = [name for name, p in venue.processes().items() if p["state"] == "down" and name != twin]
    refused = "belongs to another history" in venue.notes(twin)
    verdict(int(not refused or bool(ended)),
            f"expected {twin} to be refused, and no other process to end; refused: {refused}, ended: {ended}; it said: {venue.notes(twin).splitlines()[-1][:200]}")
