#!/usr/bin/env python3
"""After two members lose log/ and keep their snapshots, there is no leader, and `force-recover` says that nothing is lost.

The members send the operator to the forced recovery, and it sends the operator back. With "control" the two lose their whole folders.
"""
import re
from rig import *
LOST = "funds-0", "funds-1"

def stage(c):
    c.start(snapshot_interval_ms=2000)
    c.must("send", "--file", c.orders(3000, 6000))
    time.sleep(5)
    c.kill("funds-2")
    c.must("send", "--file", c.orders(100, 6000))
    c.kill(*LOST)
    for name in LOST:
        shutil.rmtree(c.dir / "data" / name / ("" if "control" in sys.argv else "log"))
    up = c.run("up", "--timeout", 40)
    print("up:", up.said)
    if "lost their logs" not in up.said:
        raise NotStaged("the loss was not noticed")
    listed = c.run("force-recover", "--list", c.scratch / "lost.csv")
    return not re.search(r"--accept-loss \w+", listed.stdout + listed.stderr), f"expected a code for the loss; force-recover said: {listed.said}"

main(stage, 300)
