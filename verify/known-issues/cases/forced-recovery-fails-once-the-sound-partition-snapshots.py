#!/usr/bin/env python3
"""Two partitions; one loses two disks at once. Once the sound one has taken further snapshots, `force-recover` fails, and advises a restore.

The survivor has every acknowledged request, so nothing need be lost.
The snapshot interval and the segments are small only to save time. With `control` the interval is raised before the loss, so no snapshot follows it.
"""
import re, shutil, sys, time
from testbed import Cluster, NotStaged, main

CONTROL = "control" in sys.argv
HEADER = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"


def stage(c):
    c.start("--partitions", 2, "--set", "funds_segment_bytes=65536", "--set", "snapshot_interval_ms=3000", "--set", "resume_grace_ms=2000", "--set", "failure_timeout_ms=1000")
    c.deposit([(a, s, 10**8) for a in range(1, 20) for s in ("EUR", "GOLD")], "opening")
    rows = "".join(f"{n * 300},{1 + n % 17},new,{n + 1},GOLD-EUR,{'buy' if n % 2 else 'sell'},limit,gtc,{10 + n % 3},1,\n" for n in range(30000))
    c.must("send", "--file", c.file("orders.csv", HEADER + rows))
    trades = c.must("trades")
    if not all(s["log_start"] for p in c.processes() for s in p.get("services") or () if s["name"] == "funds-1"):
        raise NotStaged("the sound partition's log has not been trimmed")
    if CONTROL:
        c.must("down")
        file = c.folder / "cluster.toml"
        file.write_text(re.sub(r"(?m)^snapshot_interval_ms = .*", "snapshot_interval_ms = 600000", file.read_text()))
        c.must("up")
    c.kill("funds-0", "funds-1")
    time.sleep(0.5)
    for name in ("funds-0", "funds-1"):
        shutil.rmtree(c.folder / "data" / name)
    time.sleep(12)
    c.run("up", "--timeout", 4)
    c.kill("gateway-0", "gateway-1")
    time.sleep(1)
    asked = c.run("force-recover")
    code = re.search(r"--accept-loss (\w+)", asked.stderr)
    if not code:
        return True, f"expected a code to accept; got {asked.stderr.strip().splitlines()[-1]}"
    c.must("force-recover", "--accept-loss", code[1], "--to", c.scratch / "saved")
    c.stop()
    new = Cluster(c.scratch, "new")
    c.others.append(new)
    new.must("restore", "--from", c.scratch / "saved")
    new.must("up")
    same, audit = new.must("trades") == trades, new.run("audit").returncode
    return not same or audit != 0, f"recovered; the same trades: {same}; the audit exits with {audit}"


main(stage, 300)
