#!/usr/bin/python3
"""0.7.0 ages a venue. This build runs it and merges its indexes; then 0.7.0 runs and trades on the folder again; then this build. Every answer must agree."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, "/work/shared/repro/open/ageing")
import rig
from rig import Venue, main, say, until
NEW, OLD = rig.KESTREL, os.environ["KESTREL_0_7_0"]

def case(folder):
    rig.KESTREL = OLD
    venue = Venue(folder / "k").create("--gateways", 1, "--matching", 2, segment_bytes=4096, failure_timeout_ms=3000).fund()
    venue.trade(1, 1, 3, 4)
    venue.trade(25000, 5000)
    venue.run("reverse", "--pair", "X-Q", "--trade", 1)
    count = lambda pattern: len(list((folder / "k/archive").glob(pattern)))
    def answers():
        return [venue.ask("fills", account=3)["fills"], venue.ask("orders/closed", account=3)["orders"], venue.ask("history", account=3)["fills"],
                venue.run("statement", "--account", 3).stdout.count("\n")]
    def switch(launcher):
        rig.KESTREL = launcher
        venue.run("restart")
    first = answers()
    say("0.7.0:", first, count("*/*.merged*"), "merged files")
    switch(NEW)
    until("merged files", lambda: count("ledger-index/*.merged2") and count("shard-*-index/*.merged2"), 60)
    seen = [answers()]
    say("new:", count("*/*.index"), "leaves,", count("*/*.merged*"), "merged files")
    switch(OLD)
    venue.trade(10000, 5000)
    seen.append(answers())
    before = count("*/*.merged*")
    switch(NEW)
    until("more merged files", lambda: count("*/*.merged*") > before + 10, 60)
    seen.append(answers())
    venue.run("audit")
    return any(each != first for each in seen), f"{sum(each == first for each in seen)} of 3 later answers were the same"

main(case)
