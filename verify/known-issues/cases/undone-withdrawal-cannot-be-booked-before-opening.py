#!/usr/bin/env python3
"""Step 5 of a restore says to make undone withdrawals again by hand, before the venue is opened in step 6.

They are refused while the venue is halted, and rejected while the account is frozen. So they can be booked only
at a time when the customer can take the same money out again.
"""
from venue import *

with scratch() as tmp:
    old = Venue(tmp / "old").create().fund()
    old.run("backup", "--to", tmp / "backup")
    paid = [(1, "USD", 1000)]
    old.transfer("withdraw", "paid-out", paid)
    old.run("down")

    new = Venue(tmp / "new")
    new.restore(tmp / "backup", "--no-archive")
    new.run("up")
    halted = new.transfer("withdraw", "paid-out", paid, check=False)
    if halted.returncode == 0:
        verdict(0, "expected the withdrawal to be booked in step 5; it was")
    new.run("account freeze", 1)
    new.run("venue open")
    frozen = new.transfer("withdraw", "paid-out", paid, check=False)
    verdict(int(frozen.returncode != 0), f"expected the withdrawal to be booked while halted or frozen; got {halted.said} || {frozen.stderr.splitlines()[-1:]}")
