"""The venue grows while the other stories go on, and one of its partitions is then taken away."""

import time

from fresh import claim
from probes import insist, operate
from venue import NEIGHBOURS, POCKET, PUBLIC_PAIRS, now

MEMBERS, LEASE_SECONDS, ATTEMPTS = 3, 2, 30


def partition_of(process):
    return int(process["name"].removeprefix("funds-")) // MEMBERS if process["role"] == "funds" else 0


def members(venue):
    return [process for process in venue.processes() if process["role"] == "funds"]


def add_partition(venue, hosts):
    before, began = len(members(venue)), now()
    venue.growing.set()
    for _ in range(ATTEMPTS):
        if operate(venue, "partition", "add", *(["--hosts", hosts] if hosts else [])):
            break
    venue.growing.clear()
    venue.grown = now()
    # As an election does, a fork starts timers and rate limits again.
    venue.note("fault", victim="split", began=began)
    claim(venue, "a repeated command adds one partition", len(members(venue)), before + MEMBERS)


def isolate(venue):
    insist(venue, "shard", "isolate", PUBLIC_PAIRS[0])
    for _ in range(ATTEMPTS):
        # A fault may have sent other twins there for a while.
        if (alone := sum(len(process["shards"] or []) == 1 for process in venue.processes())) == 2:
            break
        time.sleep(1)
    claim(venue, "an isolated shard has its processes", alone, 2)


def grow(venue, args):
    time.sleep(args.seconds / 10)
    add_partition(venue, args.grow_to)
    isolate(venue)
    if not args.dir:
        add_partition(venue, None)


def visit_the_rest(venue):
    """Call it while a partition has no leader. None has more than two of any four neighbouring accounts."""
    time.sleep(LEASE_SECONDS + 1)
    served = 0
    for account in NEIGHBOURS:
        status, answer = venue.call("GET", "balances", {"account": account})
        if status == 200:
            served += 1
            claim(venue, "the other partitions read", [row["total"] for row in answer["balances"]], [str(POCKET)] * 2)
            status, answer = venue.call("POST", "orders", venue.order(account, "Q0"))
            claim(venue, "the other partitions take orders", [status, answer.get("error")], [200, None])
            cancel = {"account": account, "client_order_id": next(venue.ids)}
            claim(venue, "the other partitions take cancels", venue.call("POST", "mass-cancels", cancel)[0], 200)
    claim(venue, "the other partitions serve", served >= 2, True)
