#!/usr/bin/env python3
"""A venue that was restored to an earlier time, with the usual storage mounted at archive/, never archives again.

The old history's later files block both the ledger and the funds log. A bucket is refused for that reason; a folder is not.
"""
from venue import *

with scratch() as tmp:
    old = Venue(tmp / "old").create(segment_bytes=65536, funds_segment_bytes=262144, snapshot_interval_ms=2000).fund()
    old.trade(3000)
    time.sleep(3)
    old.run("backup", "--to", tmp / "first")
    old.trade(1000)
    mistake = int(time.time() * 1e6)
    old.trade(10000)
    time.sleep(3)
    old.run("down")

    new = Venue(tmp / "new")
    new.restore(tmp / "first", "--until", mistake)
    shutil.rmtree(new.dir / "archive", ignore_errors=True)
    (new.dir / "archive").symlink_to(old.dir / "archive")
    up = new.run("up", check=False)
    if up.returncode:
        verdict(0, f"expected a refusal or a working archive; got a refusal: {up.said}")
    new.run("venue open")
    new.run("backup", "--to", tmp / "second")
    new.next_id = old.next_id
    new.trade(14000)
    time.sleep(8)
    stuck = [lines[-1] for name in ("settlement-0", "funds-0")
             if (lines := [line for line in new.notes(name).splitlines() if "archiv" in line]) and "cannot archive" in lines[-1]]
    verdict(int(bool(stuck)), f"expected a refusal or a working archive; got {stuck or 'a working archive'}")
