#!/usr/bin/env python3
"""A planned restart of a gateway has an order refused as `overloaded`, if another key mass-cancelled its account just before.

Each order is first sent after the mass cancel's answer. One that gets no answer is resent to the other gateway with
`first_sent`, as the manual says. `control` sends no mass cancels.
"""
import subprocess
import sys
import time

from testbed import NotStaged, main, order


def stage(cluster):
    cluster.start("--set", "failure_timeout_ms=2000", "--set", "slow_margin_ms=2000")
    cluster.deposit([(1, "EUR", 10**6)], "opening")
    restart = subprocess.Popen(["./kestrel", "restart", "gateway-0", "--dir", cluster.folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    number, copies = 0, []
    while restart.poll() is None and not copies:
        number += 2
        if "control" not in sys.argv:
            cluster.decided("POST", "mass-cancels", {"account": 1, "client_order_id": number}, gateway=1, key=cluster.key("operator"))
        time.sleep(0.1)
        sent = time.time_ns() // 1000
        if cluster.call("POST", "orders", order(1, number + 1))[0] == 0:
            for _ in range(3):
                status, answer = cluster.call("POST", "orders", order(1, number + 1, first_sent=sent), gateway=1)
                copies.append(answer.get("error", status))
                time.sleep(3)
    if restart.wait() or not copies:
        raise NotStaged("the restart failed, or every order was answered")
    return "overloaded" in copies, f"the order's copies, 3 s apart, got {copies}"


main(stage, 120)
