#!/usr/bin/env python3
"""A replaced funds machine that comes back for a moment leaves its successor unable to lead.

The old process asks the other members for their standing, on links that are newer than its successor's. They then drop every
append from the successor's links (Consensus.recoveredOn), for as long as those stay open. When the leader is next killed and
the successor wins the election, the partition is down with two of its three members running.
"""

import shutil
import subprocess

from rig import NotStaged, main, wait_for


def trades(cluster, seconds):
    return cluster.run("send", "--file", cluster.orders(1), "--timeout", seconds).returncode == 0


def stage(cluster):
    cluster.start()
    cluster.kill("funds-0")
    old = cluster.scratch / "old-machine"
    shutil.copytree(cluster.dir, old, ignore=shutil.ignore_patterns("run", "matching-*", "settlement-*"))
    shutil.rmtree(cluster.dir / "data" / "funds-0")
    cluster.must("process", "replace", "funds-0", "--host", "127.0.0.2")
    wait_for("the new funds-0", lambda: cluster.processes()["funds-0"]["state"] == "live")

    # Which of the two members left wins an election is partly chance.
    for attempt in range(1, 6):
        cluster.must("hand-over", "--to", "funds-0")
        returned = cluster.node("funds-0", old)
        try:
            returned.wait(30)
        except subprocess.TimeoutExpired:
            print("the old machine had not stopped after 30 s")
            returned.kill()
        wait_for("all to be live", lambda: all(p["state"] == "live" for p in cluster.processes().values()))
        if not trades(cluster, 20):
            raise NotStaged("no trade after the old machine had stopped")
        leader = next(name for name, p in cluster.processes().items() if p["leader"])
        cluster.kill(leader)
        if not trades(cluster, 30):
            terms = cluster.notes("funds-0").count("it cannot reach a majority")
            return True, (f"expected another member to lead when {leader} was killed (attempt {attempt}); with the other two "
                          f"running, no order was answered in 30 s, and funds-0 had won and lost the lead {terms} times")
        cluster.must("up")
    return False, "expected another member to lead each time that the leader was killed, and one did"


main(stage, 500)
