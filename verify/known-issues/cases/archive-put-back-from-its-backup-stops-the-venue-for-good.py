#!/usr/bin/env python3
"""A shared archive that is put back from its own backup, and so lacks its last segments, is never written again, and trading stops.

Settlement takes it for storage that is away. No copy has the missing segments, and no command or mark lets it go on.
With "control" the copy is complete. The budget and the segments are small to save time.
"""
from rig import *
BUDGET = 2 << 20

def stage(c):
    c.start(segment_bytes=16384, funds_segment_bytes=65536, snapshot_interval_ms=1000, resume_grace_ms=500, disk_budget_bytes=BUDGET)
    def trade():
        c.must("send", "--file", c.orders(2000, 4000))
        time.sleep(4)
    trade()
    shutil.copytree(c.dir / "archive", c.scratch / "last-night")
    trade()
    c.must("down")
    if "control" not in sys.argv:
        shutil.rmtree(c.dir / "archive")
        (c.scratch / "last-night").rename(c.dir / "archive")
    for mark in c.dir.glob("data/*/marks/settlement/*.archived"):  # the manual's only remedy
        mark.unlink()
    c.must("up")
    sender = c.spawn("send", "--file", c.orders(70000, 5000))
    done = within(70, lambda: sender.poll() is not None) and sender.returncode == 0
    sender.kill()
    show(c)
    print(*[line for line in c.notes("settlement-0").splitlines() if "archiv" in line or "disk" in line][-3:], sep="\n")
    try:
        said = c.run("deposit", "--file", c.file("d.csv", "account,asset,amount\n9,EUR,1\n"), "--batch", "later", limit=20)
        worked, said = said.returncode == 0, said.said
    except subprocess.TimeoutExpired:
        worked, said = False, "no answer in 20 s"
    return not worked, f"expected trading to go on; send finished: {done}; a deposit: {said}"

main(stage, 400)
