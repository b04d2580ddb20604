#!/usr/bin/env python3
"""A backup is taken, a funds partition is added, and trading goes on. From the split on, nothing in the archive can be restored.

docs/archive.md says so, but partition add neither takes nor asks for a backup, and archive_damaged, which marks any other gap, stays 0.
"""

import time
import urllib.request

from testbed import Cluster, main, order


def stage(cluster):
    cluster.start("--matching", 2)
    cluster.deposit([(1, "EUR", 1000), (2, "GOLD", 1000)], "opening")
    cluster.decided("POST", "orders", order(2, 1, "sell", "10", "100"))
    cluster.must("backup", "--to", cluster.scratch / "backup")
    cluster.decided("POST", "orders", order(1, 1))
    added = cluster.run("partition", "add")
    for number in range(2, 12):
        cluster.decided("POST", "orders", order(1, number))
    time.sleep(3)
    before = len(cluster.must("trades").splitlines()) - 1
    metrics = "".join(urllib.request.urlopen(p["endpoints"]["metrics"], timeout=10).read().decode() for p in cluster.processes() if p["role"] == "funds")
    warned = "backup" in added.stdout + added.stderr or any(
        line.startswith("kestrel_archive_damaged") and not line.endswith(" 0.0") for line in metrics.splitlines())
    cluster.must("down")
    restored = Cluster(cluster.scratch, "restored")
    cluster.others.append(restored)
    restored.must("restore", "--from", cluster.scratch / "backup")
    restored.must("up")
    after = len(restored.must("trades").splitlines()) - 1
    return after < before and not warned, f"expected all {before} trades after the restore, or a warning at the split; got {after}, warned: {warned}"


main(stage, 300)
