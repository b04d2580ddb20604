#!/usr/bin/python3
"""Both twins of a shard are lost with their archived record of orders, as with an archive on each host. The shard is rebuilt.
Reads name the gap, and `audit` or `status` must too. In the control the twins keep their data folders.
"""
from archived_venue import *

with scratch() as folder:
    k = Venue(folder / "k").create("--matching", 2, "--gateways", 1, **{**SMALL, "segment_bytes": 16384}).fund()

    def trimmed():
        k.trade(1000)
        return all(min(int(f.stem) for f in log.glob("[0-9]*.segment")) > 60000 for log in k.dir.glob("data/*/log/shard-0"))

    until(trimmed, 60, "the logs to be trimmed")
    k.run("backup"), k.trade(1000), time.sleep(3), k.run("down")
    for lost in [k.dir / "archive/shard-0", *([] if CONTROL else k.dir.glob("data/*/*/shard-0"))]:
        shutil.rmtree(lost)
    k.run("up", "--timeout", 15, check=False), k.run("shard rebuild")
    audit = k.run("audit", check=False)
    holes = {s["hole"] for p in k.processes().values() for s in p.get("services") or [] if s["hole"]}
    if (k.dir / "archive/shard-0" / f"{0:020}.segment").exists():
        verdict(2, "could not stage the case: the shard was rebuilt from the venue's start")
    verdict(int(not (audit.returncode or holes)), f"audit exits with {audit.returncode}, and status names {len(holes)} holes")
