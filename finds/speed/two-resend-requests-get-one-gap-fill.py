#!/usr/bin/env python3
"""Two ResendRequests arrive together: for an old report alone, and for all from the middle of a run of admin messages. The second must be answered by a message
under its BeginSeqNo, or an engine that expects that number drops the gap fill as a duplicate, and waits. `control` sends only the second. `old` runs 0.7.0."""
import sys; sys.dont_write_bytecode = True
from rig import *
CONTROL, RELEASE = "control" in sys.argv, OLD if "old" in sys.argv else NEW
def scenario():
    with Cluster(1, RELEASE, lambda _: RELEASE) as c:
        key = c.key("desk"); c.fund([1]); f = Fix(c, key, "FIRM")
        f.send("D", order("a", 1)); first = f.wait(lambda m: m.get("11") == "a", 10)
        for n in range(3): f.send("1", {112: f"t{n}"})
        middle = f.wait(lambda m: m.get("112") == "t1", 10)["34"]
        f.send("D", order("b", 1)); f.wait(lambda m: m.get("11") == "b", 10); at = len(f.got)
        with f.lock: f.s.sendall((b"" if CONTROL else f.bytes("2", {7: first["34"], 16: first["34"]})) + f.bytes("2", {7: middle, 16: 0}))
        time.sleep(2); got = [(m["35"], m["34"], m.get("36")) for m in f.got[at:]]
        return any(seq == middle for _, seq, _ in got), f"asked from {middle}; got (type, number, NewSeqNo) {got}"
conclude(scenario)
