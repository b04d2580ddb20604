#!/usr/bin/python3
"""funds-0 is lost and marked out. funds-1 is killed, and started after 31 s with its disk intact. Trading must resume by itself.

With `control`, it is started at once.
"""
import sys
import time

sys.dont_write_bytecode = True
from rig import Folder, main, need, wait


def stage(scratch, control):
    k = Folder(scratch)
    k.create()
    k.fund(2)
    k.kill("funds-0")
    need(lambda: "funds-0 is marked out" in k.notes("funds-1") + k.notes("funds-2"), 30, "funds-0 to be marked out")
    need(k.trades, 10, "trading")
    k.kill("funds-1")
    time.sleep(0 if control else 31)
    k.node("funds-1")
    if wait(k.trades, 12):
        return False, "trading resumed"
    return True, f"no order is accepted, and funds-1 notes: {k.notes('funds-1').splitlines()[-1]}"


main(stage, 150)
