#!/usr/bin/python3
"""partitions.md: "`pair state`, reference prices, `shard move`, `shard isolate` and freezes go on without another absent partition after
half a second."

Partition 1's members are killed, and the operator moves a twin of shard 0 to the spare, which has never had one. The command must succeed,
and the spare must run the shard. In the control nothing is killed.
"""
from partitioned import *


def scenario():
    start()
    deposit((1, 2))
    known = processes()
    holder = next(p["name"] for p in known if 0 in p["shards"])
    if not CONTROL:
        kill(members(1, known))
    time.sleep(2)
    asked = time.time()
    move = kestrel("shard", "move", 0, "--from", holder, "--to", "spare-0", "--timeout", 30, must=False, limit=100)
    runs = next(p["shards"] for p in processes() if p["name"] == "spare-0")
    return int(move.returncode != 0 or 0 not in runs), (f"shard move ended with {move.returncode} after {time.time() - asked:.0f} s, and the"
                                                        f" spare runs the shards {runs}: {move.said}")


conclude(scenario)
