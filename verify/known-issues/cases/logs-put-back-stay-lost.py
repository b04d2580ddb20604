#!/usr/bin/env python3
"""Two funds members start once without log/ (its device is not mounted). With every byte put back, the venue still stays down for good.

The note and the runbook say "Put their disks back ... nothing is then lost". But the first start wrote "lost its log" into `term`,
outside log/, and only a recovery clears that, which the same flag on two members forbids.
With "control" the whole data folders are away and put back. With "force" it also tries the forced recovery.
"""
from rig import *
AWAY = ["funds-0", "funds-1"]

def stage(c):
    c.start(snapshot_interval_ms=2000)
    c.must("send", "--file", c.orders(200))
    wait_for("snapshots", lambda: all(c.service(name, "funds-0")["snapshots"] for name in AWAY))
    c.must("down")
    def part(name):
        return c.dir / "data" / name / ("" if "control" in sys.argv else "log")
    for name in AWAY:
        part(name).rename(c.scratch / name)
        part(name).mkdir()
    first = c.run("up", "--timeout", 40)
    print("without the logs:", first.returncode, first.said)
    if "lost their logs" not in first.said:
        raise NotStaged("the loss was not noticed")
    c.must("down")
    for name in AWAY:
        shutil.rmtree(part(name))
        (c.scratch / name).rename(part(name))
    up = c.run("up", "--timeout", 40)
    if up.returncode:
        time.sleep(15)
        up = c.run("up", "--timeout", 20)
    print(*c.notes("funds-0").splitlines()[-4:], sep="\n")
    if "force" in sys.argv:
        forced = c.run("force-recover", "--list", c.scratch / "lost.csv")
        print(forced.stdout, forced.stderr)
    return up.returncode != 0, f"expected the venue to come up with all three logs back; up gave {up.returncode}: {up.said}"

main(stage, 300)
