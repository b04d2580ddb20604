#!/usr/bin/env python3
"""With two members of one funds partition killed, docs/faults.md says that the others go on taking cancels.

FIX sessions and a named WebSocket session, all limited to one account of the healthy partition, try to log on and cancel.
An unnamed WebSocket and HTTP do the same, to show that the account's partition is well.
"""

import time

from testbed import Fix, NotStaged, Stream, main, order

SESSIONS = 4


def stage(cluster):
    cluster.start("--partitions", 2)
    cluster.deposit([(2, "EUR", 1000), (3, "EUR", 1000)], "opening")
    key = cluster.key()
    account, scope = 2, [(9002, 2)]
    stayers, numbers = [], []
    for n in range(SESSIONS):
        for name, kept in ((f"STAY{n}", True), (f"BACK{n}", False)):
            fix = Fix(cluster.fix[0], key, name, logon=scope)
            if not fix.until(lambda m: m[35] == "A", 20):
                raise NotStaged("no Logon in a healthy cluster")
            fix.buy(account, f"o-{name}")
            if not fix.until(lambda m: m.get(150) == "0", 20):
                raise NotStaged("no report in a healthy cluster")
            if kept:
                stayers.append(fix)
            else:
                numbers.append(fix.number)
                fix.link.close()
    for number in (101, 102, 103):
        cluster.decided("POST", "orders", order(account, number))

    members = [p["name"] for p in cluster.processes() if p["role"] == "funds"]
    cluster.kill(*members[3:5])
    time.sleep(3)
    cancel = {"account": account, "pair": "GOLD-EUR"}
    status, _ = cluster.call("POST", "cancels", {**cancel, "client_order_id": 201, "target_client_order_id": 101})
    if status != 200:
        raise NotStaged(f"HTTP got {status}, so account {account} is not in the healthy partition")

    streams = {"unnamed": Stream(cluster.http[0], key, accounts=account), "named": Stream(cluster.http[0], key, accounts=account, session="desk")}
    returners = [Fix(cluster.fix[0], key, f"BACK{n}", numbers[n], logon=scope) for n in range(SESSIONS)]
    for fix in stayers:
        fix.cancel(account, f"c-{fix.sender}", f"o-{fix.sender}")
    time.sleep(15)
    ready = {name: stream.until(lambda m: m["type"] == "ready", 0.5) is not None for name, stream in streams.items()}
    logged_on = sum(fix.until(lambda m: m[35] == "A", 0.5) is not None for fix in returners)
    for fix in stayers:
        fix.until(lambda m: False, 0.3)
    dropped = sum(fix.closed for fix in stayers)
    print(f"HTTP cancel: {status}; WebSocket ready: {ready}")
    bug = logged_on < SESSIONS or not ready["named"] or dropped > 0
    return bug, (f"expected every session of the healthy partition's account to log on or stay on; got {logged_on} of {SESSIONS} FIX Logons "
                 f"answered in 15 s, {dropped} of {SESSIONS} open FIX sessions disconnected, named WebSocket ready: {ready['named']}")


main(stage, 180)
