#!/usr/bin/env python3
"""A venue that 0.4.0 restored onto its old archive storage cannot archive, also after the upgrade.

The undone history's files lie at the positions that it uses again. With `control` it is given empty storage.
"""
import shutil

from earlier import earlier_venue, upgrade
from venue import CONTROL, Venue, kestrel, ports, scratch, verdict

with scratch(340) as folder:
    old = earlier_venue(folder, funds_segment_bytes=16384).fund()
    old.run("backup", "--to", folder / "before")
    old.trade(3000)
    old.run("down")

    venue = Venue(folder / "restored", old.launcher)
    kestrel("restore", "--from", folder / "before", "--dir", venue.dir, "--no-archive", *ports(1), launcher=old.launcher)
    if not CONTROL:
        shutil.rmtree(venue.dir / "archive", ignore_errors=True)
        (old.dir / "archive").rename(venue.dir / "archive")
    venue.run("up")
    upgrade(venue)
    venue.run("venue open")
    venue.run("backup", "--to", folder / "after")
    venue.trade(3000)

    done = venue.run("down", check=False)
    verdict(int("could not archive" in done.stderr), f"expected all to be archived; got exit {done.returncode}: {done.said[-300:]}")
