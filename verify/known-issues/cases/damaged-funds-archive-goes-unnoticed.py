#!/usr/bin/env python3
"""One flipped bit in the archived funds log is never noticed or mended, though all three members still have the entry.

`audit` passes, and `restore` stops at the damage without its warning that the archive has later entries.
"""
from venue import *

with scratch() as tmp:
    old = Venue(tmp / "old").create(scrub_interval_ms=2000).fund()
    old.run("backup", "--to", tmp / "backup")
    old.trade(2000)
    time.sleep(2)
    segment = max((old.dir / "archive/funds-0").glob("*.segment"))
    with open(segment, "r+b") as file:
        middle = segment.stat().st_size // 2
        byte = os.pread(file.fileno(), 1, middle)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), middle)
    old.trade(2000)
    time.sleep(6)
    audit = old.run("audit", check=False)
    noted = any("archive" in old.notes(f"funds-{n}") for n in range(3))
    trades = len(old.table("trades"))
    old.kill()

    new = Venue(tmp / "new")
    warned = "later entries" in new.restore(tmp / "backup").stderr
    new.run("up")
    kept = len(new.table("trades"))
    verdict(int(kept < trades and (audit.returncode == 0 or not warned)),
            f"expected the damage to be mended, or else a failed audit and a warning from restore; got audit's exit code {audit.returncode}, "
            f"a note from funds: {noted}, a warning: {warned}, and {kept} of {trades} trades")
