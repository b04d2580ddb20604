#!/usr/bin/env python3
"""docs/faults.md: a member is sick if its link to half of the gateways or more is cut. A leader that is cut from one of two is not.

With two partitions whose leaders are cut from different gateways, no gateway is then ready.
"""
import time

from programs import cut_links
from testbed import NotStaged, main


def stage(cluster):
    cluster.start("--set", "ailments=1", "--set", "failure_timeout_ms=500")
    leader = next(p["name"] for p in cluster.processes() if p["role"] == "funds" and p["leader"])
    cut_links(cluster.folder, [leader], ["gateway-0"])
    for _ in range(15):
        time.sleep(1)
        member = next(p for p in cluster.processes() if p["name"] == leader)
        if member["sick"]:
            return False, f"expected {leader} to be sick; it is, with {member['sick']}"
    if not member["leader"]:
        raise NotStaged("another member took the lead")
    return True, f"expected {leader} to be sick and to hand over; after 15 s it leads, and is well"


main(stage, 120)
