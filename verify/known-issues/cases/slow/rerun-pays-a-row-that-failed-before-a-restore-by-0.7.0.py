#!/usr/bin/python3
"""Under release 0.7.0, with two partitions, a file pays account 1. Its row for account 2, in the other partition, fails, and is paid
under a new id. That release restores an earlier backup and rebooks. The venue is then upgraded, and the file is run again.

Right: the rerun moves no money. With `control` the venue has one partition. KESTREL_0_7_0 must name that release's launcher.
"""
from venue import *

FILE = [(2, "USD", 400), (1, "USD", 100)]
EARLIER = os.environ.get("KESTREL_0_7_0") or verdict(2, "could not stage the case: KESTREL_0_7_0 is not set")

with scratch() as top:
    old = Venue(top / "old", EARLIER).create("--partitions", 1 if CONTROL else 2).fund(4)
    old.run("venue witness", top / "witness")
    old.run("backup", "--to", top / "backup")
    old.run("account freeze", 2)
    old.transfer("withdraw", "monday", FILE, check=False)
    old.run("account unfreeze", 2)
    old.transfer("withdraw", "monday-again", FILE[:1])
    old.run("down")

    new = Venue(top / "new", EARLIER)
    new.restore(top / "backup", "--no-archive", launcher=EARLIER)
    for command in "up", "venue rebook", "venue open", "down":
        new.run(command)
    new.launcher = None
    new.run("up")
    new.run("upgrade finalize")
    totals = lambda: [row["total"] for row in new.table("balances")]
    before = totals()
    rerun = new.transfer("withdraw", "monday", FILE, check=False)
    verdict(*((0, "right: the rerun moved no money") if totals() == before else (1, f"BUG: the rerun paid again: {rerun.said}")))
