#!/usr/bin/env python3
"""Two funds members whose logs have lost every entry, but kept a file's header, elect a leader and pay a withdrawal twice.

Their own snapshots lie past the end of their logs, so each can see that it has lost committed entries.
With "control" the files are removed altogether.
"""
from rig import *
MEMBERS = ["funds-0", "funds-1", "funds-2"]

def stage(c):
    def transfer(command, batch):
        return c.run(command, "--file", c.file("t.csv", "account,asset,amount\n9,EUR,1000\n"), "--batch", batch, limit=30)
    c.start(snapshot_interval_ms=5000)
    transfer("deposit", "in")
    time.sleep(12)
    c.must("down")
    toml = c.dir / "cluster.toml"
    toml.write_text(toml.read_text().replace("snapshot_interval_ms = 5000", "snapshot_interval_ms = 120000"))
    c.must("up")
    everyone = list(c.processes())
    c.kill("funds-2")
    first = transfer("withdraw", "out")
    c.kill(*(name for name in everyone if name != "funds-2"))
    for name in MEMBERS[:2]:
        for segment in (c.dir / "data" / name).glob("log/*/*.segment"):
            segment.unlink() if "control" in sys.argv else os.truncate(segment, 64)
    for name in *MEMBERS, "gateway-0", "gateway-1":
        c.node(name)
    wait_for("a verdict", lambda: "have lost their logs" in c.notes("funds-0") or any(p["leader"] for p in c.processes().values()))
    leader = next((name for name, p in c.processes().items() if p["leader"]), None)
    try:
        second = transfer("withdraw", "out-again").returncode if leader else None
    except subprocess.TimeoutExpired:
        second = None
    print(*c.notes("funds-0").splitlines()[-6:], sep="\n")
    return leader is not None, f"expected no leader, and 1000 paid of a deposit of 1000; got the leader {leader}, and {1000 * [first.returncode, second].count(0)} paid"

main(stage, 300)
