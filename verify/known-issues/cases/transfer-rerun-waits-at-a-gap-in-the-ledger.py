#!/usr/bin/python3
"""A venue is restored over a gap in its ledger. A withdrawal that it then makes and retires gets no answer when it is sent again.
In the control no file is lost.
"""
from archived_venue import *

with scratch() as folder:
    old = Venue(folder / "old").create("--matching", 2, "--gateways", 1, held_batches=4, **SMALL).fund()
    old.trade(10000, rate=2800), time.sleep(3), old.run("backup"), old.run("down")
    if not CONTROL:
        sorted((old.dir / "archive/ledger").glob("*.segment"))[1].unlink()
    new = Venue(folder / "new")
    new.restore(old.dir / "archive", slot=1), new.run("up"), new.run("venue open")
    for n in range(6):
        new.transfer("withdraw", f"paid-{n}", [(1, "USD", 1)])
    rerun = new.transfer("withdraw", "paid-0", [(1, "USD", 1)], check=False, limit=15)
    verdict(int(rerun.returncode != 0), f"the rerun exits with {rerun.returncode}: {rerun.said[-200:]}")
