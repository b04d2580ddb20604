#!/usr/bin/env python3
"""A restore that has to place twins afresh gives settlement one twin for each process of the role settlement.

After `process remove settlement-0` that is one, and after removing both it is none. The audit passes.
`shard move settlement`, the obvious remedy, then stops one funds leader after another in MoveTwin.applyTo.
"""
from venue import *

with scratch() as tmp:
    old = Venue(tmp / "old").create().fund()
    old.trade(500)
    old.run("process remove", "settlement-0")
    old.run("backup", "--to", tmp / "backup")
    old.run("process add", "matching", *(["--base-port", BASE_PORT + 30] if BASE_PORT else []))
    old.run("shard move", 0, "--from", "matching-0", "--to", "matching-3")
    old.run("down")

    new = Venue(tmp / "new")
    new.restore(tmp / "backup")
    new.run("up")
    twins = [name for name, p in new.processes().items() if any(service["name"] == "settlement" for service in p.get("services") or [])]
    audit = new.run("audit", check=False)
    verdict(int(len(twins) != 2), f"expected two twins of settlement; got {twins}, and audit's exit code {audit.returncode}")
