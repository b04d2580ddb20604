#!/usr/bin/python3
"""After a backup, account 1 deposits, and a file of withdrawals pays it and account 2. The site and its witness are lost. The operator
restores, forces a new witness, and books the file by hand under its own id. Account 1 is short, since the restore lost its deposit.
The operator deposits that and runs the booking again, as with `venue rebook`. After `venue open` the payout job reruns its file,
and does what the command tells it.

The promise (docs/payouts.md): "Use each payout's own reference ... so that a retry moves no money", "Finish each file before you
open", and each withdrawal is paid exactly once, even across a restore.

Right: the booking can be finished, and no rerun says that a row which was paid moved nothing. In the control the deposit comes first.
"""
from site_rig import *

FILE = [(1, "USD", 1_500_000), (2, "USD", 100)]

with scratch() as top:
    old = Site(top / "old").create("--witness", top / "witness").fund(2)
    key = old.issue("custody", "transfer")
    old.run("backup", "--to", top / "backup")
    old.transfer("deposit", "sunday", [(1, "USD", 2_000_000)])
    old.transfer("withdraw", "monday", FILE)
    paid = old.custody(key).paid
    old.kill()
    shutil.rmtree(top / "witness")

    new = Site(top / "new")
    new.restore(top / "backup", "--no-archive", "--keep-keys", "custody")
    new.run("up")
    new.run("venue witness", top / "new-witness", "--force", "--epoch", 10)
    if not CONTROL:
        say("the booking:", new.transfer("withdraw", "monday", FILE, check=False).said)
    new.transfer("deposit", "sunday", [(1, "USD", 2_000_000)])
    say("the booking, after the deposit:", new.transfer("withdraw", "monday", FILE, check=False).said)
    new.run("venue open")
    rerun = new.transfer("withdraw", "monday", FILE, check=False)
    say("the rerun:", rerun.said)
    if "retry those under a new batch id" in rerun.said:
        new.transfer("withdraw", "monday-again", FILE[:1])
    paid += new.custody(key).paid
    if len(paid) != 2:
        verdict(1, f"BUG: the rerun denied a row that had been paid, and custody did {paid}")
    verdict(0, "right: each row was paid once")
