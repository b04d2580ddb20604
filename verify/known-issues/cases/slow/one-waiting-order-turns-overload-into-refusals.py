#!/usr/bin/env python3
"""docs/funds.md: in an overload "nothing is refused for the length of the queue". docs/faults.md: "nobody is refused for it".

Eight accounts send small orders as fast as they are answered, twice. The second file differs only in that each account has one order that
is short of money, and so waits for the barrier. From then on the lines in RequestQueues fill faster than Waiters empties them.
Funds runs in the interpreter, so that a few ten thousand requests a second overload it on any machine.
"""

import json
import re
import urllib.request

from testbed import main

ACCOUNTS, ROWS, SHORT_ROW = 8, 1_600_000, 40_000
HEADER = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"


def refusals(cluster):
    counts = {}
    for process in cluster.processes():
        if process["role"] == "funds":
            text = urllib.request.urlopen(process["endpoints"]["metrics"], timeout=10).read().decode()
            for reason, count in re.findall(r'kestrel_funds_refused_total\{reason="(\w+)"\} (\S+)', text):
                counts[reason] = counts.get(reason, 0) + int(float(count))
    return {reason: count for reason, count in counts.items() if count}


def flood(cluster, first_id, with_short):
    def row(n):
        short = with_short and SHORT_ROW <= n < SHORT_ROW + ACCOUNTS
        return f"0,{n % ACCOUNTS + 1},new,{first_id + n},{'GOLD' if n % 2 else 'TIN'}-EUR,buy,limit,ioc,1,{2_000_000_000 if short else 1},\n"

    orders = cluster.file("orders.csv", HEADER + "".join(map(row, range(ROWS))))
    before = [cluster.resident_mib(f"funds-{n}") for n in range(3)]
    summary = json.loads(cluster.must("send", "--file", orders, "--speed", "max", "--connections", ACCOUNTS, "--json", timeout=600).splitlines()[-1])
    growth = max(cluster.resident_mib(f"funds-{n}") - before[n] for n in range(3))
    print(f"{summary['rate']} a second, {summary['rejected']} rejected, a member grew by {growth} MiB; refusals so far: {refusals(cluster)}")
    return sum(refusals(cluster).values())


def stage(cluster):
    cluster.start("--matching", 2, "--set", "failure_timeout_ms=2000")
    cluster.deposit([(account, "EUR", 1_000_000_000) for account in range(1, ACCOUNTS + 1)], "opening")
    cluster.must("down")
    for options in cluster.folder.glob("jvm/funds-*.options"):
        options.write_text(options.read_text() + "-Xint\n")
    cluster.must("up")
    plain = flood(cluster, 1, False)
    waiting = flood(cluster, 1 + ROWS, True) - plain
    return plain + waiting > 0, f"expected no refusal; got {plain} with no order waiting, and {waiting} once {ACCOUNTS} orders had been short of money"


main(stage, 900)
