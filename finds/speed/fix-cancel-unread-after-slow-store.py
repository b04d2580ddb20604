#!/usr/bin/env python3
"""A FIX session has accounts in both partitions. The partition that stores it is slow for a few seconds (pauses of 0.7 s), and then goes away.
The firm goes on with 300 orders, and then cancels a resting order of the healthy partition. docs/fix.md and D339: that cancel goes on within 2 s.
`control` leaves out the slow spell. `old` runs 0.7.0. Run under `ns` from the product's root."""
import sys; sys.dont_write_bytecode = True
from rig import *
CONTROL, RELEASE = "control" in sys.argv, OLD if "old" in sys.argv else NEW
def scenario():
    with Cluster(2, RELEASE, lambda _: RELEASE, failure_timeout_ms=3000) as c:
        key = c.key("desk"); c.fund([1, 2]); f = Fix(c, key, "FIRM")
        for account in (1, 2):
            f.send("D", order(str(100 + account), account))
            if not f.wait(lambda m: m.get("11") == str(100 + account) and m["150"] == "0", 10): raise NotStaged("no order")
        for n in c.members(0): c.pause(n)
        f.send("1", {112: "where"}); store = 1 if f.wait(lambda m: m.get("112") == "where", 0.4) else 0
        for n in c.members(0): c.resume(n)
        time.sleep(3); away, healthy = c.members(store), 1 if store == 0 else 2
        say("stored in partition", store)
        for turn in range(3):
            if not CONTROL:
                for n in away: c.pause(n)
            f.send("1", {112: f"t{turn}"}); time.sleep(0.7)
            for n in away: c.resume(n)
            if not f.wait(lambda m: m.get("112") == f"t{turn}", 5): raise NotStaged("no heartbeat")
        for n in away[:]: c.kill(n)
        for i in range(300): f.send("D", order(f"later-{i}", healthy)); time.sleep(0.001)
        f.send("F", {11: "cancel", 41: 100 + healthy, 1: healthy, 55: "A-Q"}); sent = time.time()
        while time.time() < sent + 14:
            state = api(c, key, f"status?account={healthy}&client_order_id={100 + healthy}")
            if state.get("state") == "done": return time.time() < sent + 3.5, f"cancelled after {time.time() - sent:.1f} s"
            time.sleep(0.1)
        if "state" not in state: raise NotStaged(str(state))
        return False, f"14 s after its cancel the healthy partition's order is {state['state']}; the connection is {'closed' if f.closed else 'open'}"
conclude(scenario)
