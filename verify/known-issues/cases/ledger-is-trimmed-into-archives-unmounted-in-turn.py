#!/usr/bin/env python3
"""Settlement's two hosts reboot in turn, each when `ready-to-stop` allows, and the shared archive is not mounted again.

Each twin fills its empty mount point from the other, counts as whole, and trims into it. With the storage mounted again the ledger
has a hole that nothing mends. A symbolic link stands in for each host's mount. With "control" the storage is mounted at each boot.
"""
from rig import *
TWINS = "settlement-0", "settlement-1"

def stage(c):
    c.start(segment_bytes=16384, snapshot_interval_ms=1000, resume_grace_ms=1000, replace_twin_ms=600000)
    c.must("send", "--file", c.orders(3000, 6000))
    wait_for("the ledger to be archived", lambda: all(c.service(t, "settlement")["log_start"] > 0 for t in TWINS))
    storage = c.dir / "archive"
    def mount(twin, mounted):
        host = c.scratch / twin
        if not host.exists():
            host.mkdir()
            (host / "mount-point").mkdir()
            for part in "cluster.toml", "credentials", "jvm", "data", "run":
                (host / part).symlink_to(c.dir / part)
        (host / "archive").unlink(missing_ok=True)
        (host / "archive").symlink_to(storage if mounted else host / "mount-point")
        return host
    def reboot(twin, mounted):
        c.kill(twin)
        c.node(twin, mount(twin, mounted))
    for twin in TWINS:
        allowed = c.run("ready-to-stop", twin, "--timeout", 40)
        if allowed.returncode:
            return False, f"ready-to-stop {twin} rightly refuses: {allowed.said}"
        reboot(twin, "control" in sys.argv)
        time.sleep(2)
    within(40, lambda: all((c.service(t, "settlement") or {}).get("whole") for t in TWINS))
    c.must("send", "--file", c.orders(3000, 3000))
    time.sleep(6)
    print("without the storage:")
    show(c)
    c.kill(*TWINS)
    for twin in TWINS:
        c.node(twin, mount(twin, True))
    time.sleep(15)
    print("with the storage back:")
    show(c)
    got = c.run("trades")
    listed = len(got.stdout.splitlines()) - 1
    return listed != 6000 or got.returncode != 0, f"expected 6000 trades with the storage back; got {listed}: {got.stderr.strip()[-200:]}"

main(stage, 400)
