#!/usr/bin/env python3
"""After a restore, and before its first snapshot, a funds member whose log is damaged never starts again.

It calls its own data folder one of another history, although the other two members could mend the log.
"""
from venue import *

with scratch() as tmp:
    old = Venue(tmp / "old").create().fund()
    old.run("backup", "--to", tmp / "backup")
    old.trade(2000)
    old.run("down")
    venue = old
    if not CONTROL:
        venue = Venue(tmp / "new")
        venue.restore(tmp / "backup")
    venue.run("up")
    venue.run("venue open", check=False)
    venue.next_id = 10**6
    venue.trade(100)
    venue.kill("funds-1")
    segment = max((venue.dir / "data/funds-1/log/funds-0").glob("*.segment"))
    with open(segment, "r+b") as file:
        data = file.read(4 << 20).rstrip(b"\0")
        at = len(data) * 3 // 4
        os.pwrite(file.fileno(), bytes([data[at] ^ 1]), at)
    for _ in range(2):
        up = venue.run("up", check=False, limit=40)
    state = venue.processes()["funds-1"]["state"]
    verdict(int(state != "live"), f"expected funds-1 to mend one flipped bit; it is {state}: {venue.notes('funds-1').splitlines()[-1]}")
