#!/usr/bin/env python3
"""While the archive's mount does not answer, no funds or matching process can start, so an outage of the archive can stop trading.

Calls on a network file system whose server is away block until it returns. A preloaded library does the same
for paths under archive/. Running processes carry on, as the docs say. One that starts waits for ever, before its first note.
"""
import os
from programs import library
from staging import Cluster, end

with Cluster(400, ["--shards=2"]) as k:
    mounted = dict(LD_PRELOAD=library("hung-archive.c", k.root), AWAY=k.root + "/away")
    for name in k.processes:
        k.start(name, **mounted)
    k.up()

    open(mounted["AWAY"], "w").close()
    victims = ["funds-1", "matching-0", "gateway-1"]
    for name in victims:
        k.kill(name)
        k.start(name, **mounted)
    k.await_live(60)
    stuck = [name for name in victims if k.notes(name).count("starts as pid") < 2]
    os.remove(mounted["AWAY"])
    if "gateway-1" in stuck or not k.await_live():
        end(2, "could not stage the case: the host is too busy")
    expected = "expected funds-1 and matching-0 to start while the archive is away"
    end(1, f"{expected}; {stuck} said nothing for 60 s, and started once it was back") if stuck else end(0, f"{expected}; they did")
