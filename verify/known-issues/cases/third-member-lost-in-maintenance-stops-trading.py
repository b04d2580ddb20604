#!/usr/bin/python3
"""funds-0 gets a yes and is stopped. funds-2 is killed, and funds-0 is started with its disk intact. Trading must resume by itself.

With `control`, funds-2 is not killed.
With `restart`, funds-0 stays stopped and funds-2 is started again at once, with its disk intact: trading must resume.
With `emptied`, there is no maintenance: funds-0 is killed and marked out, and funds-2 restarts with an empty disk.
"""
import shutil
import sys
import time

sys.dont_write_bytecode = True
from rig import Folder, main, need, wait


def stage(scratch, control):
    k = Folder(scratch)
    k.create()
    k.fund(2)
    if "emptied" in sys.argv:
        k.kill("funds-0")
        need(lambda: "funds-0 is marked out" in k.notes("funds-1") + k.notes("funds-2"), 30, "funds-0 to be marked out")
    else:
        k.must("ready-to-stop", "funds-0", "--timeout", 40)
        k.stop("funds-0")
    need(k.trades, 10, "trading")
    if not control:
        k.kill("funds-2")
        time.sleep(3)
        if "emptied" in sys.argv:
            shutil.rmtree(k.path / "data" / "funds-2")
    k.node("funds-2" if {"restart", "emptied"} & set(sys.argv) and not control else "funds-0")
    if wait(k.trades, 15):
        return False, "trading resumed"
    print(k.run("status").stdout)
    return True, "two members run, and after 15 s no order is accepted"


main(stage, 120)
