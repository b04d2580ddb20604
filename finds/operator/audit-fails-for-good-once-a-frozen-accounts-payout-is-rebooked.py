#!/usr/bin/python3
"""An account withdraws, and is then frozen. The venue is restored from before both. As the runbook says, the operator repeats the
lost freeze (step 5), and runs `venue rebook` (step 6) and `venue open`.

The promise (docs/ledger.md): `audit` exits with 1 only if "something is wrong".

Right: the audit passes. With `control` the freeze is repeated only after the rebooking.
"""
from site_rig import *

with scratch() as top:
    old = Site(top / "old").create("--witness", top / "witness").fund(2)
    old.run("backup", "--to", top / "backup")
    if old.withdraw("wire-1", 1, 700)[0] != 200:
        unstaged("the withdrawal was not confirmed")
    old.run("account freeze 1")
    old.kill()
    new = Site(top / "new", 1)
    new.restore(top / "backup", "--no-archive")
    new.run("up")
    for step in ("venue rebook", "account freeze 1") if CONTROL else ("account freeze 1", "venue rebook"):
        new.run(step)
    new.run("venue open")
    audit = new.run("audit", check=False)
    say("audit exits with", audit.returncode, "and says:", audit.said)
    if audit.returncode == 1:
        new.run("account unfreeze 1")
        later = new.run("audit", "--reviewed-before", int(time.time() * 1e6), check=False)
        verdict(1, f"BUG: the audit finds a violation in a sound venue. Unfrozen and with --reviewed-before, it exits with {later.returncode}")
    verdict(0 if audit.returncode == 0 else 2, "right: the audit passes" if audit.returncode == 0 else "the audit could not check")
