#!/usr/bin/python3
"""http.md: a later WebSocket with a session's name closes the earlier one. Here the earlier one is upgraded while a partition that it does not need
is away, and its gateway then stands still. The client logs on through the other. When the first connection's pong arrives at last, the later one is closed.
In the control no partition is away.
"""

import sys
import time

from testbed import NotStaged, Stream, main

CONTROL = "control" in sys.argv


def stage(cluster):
    cluster.start("--partitions", 2, "--set", "failure_timeout_ms=1000")
    key, away = cluster.key(), [] if CONTROL else ["funds-3", "funds-4", "funds-5"]
    cluster.pause(*away)
    time.sleep(3)
    earlier = Stream(cluster.http[0], key, session="desk", accounts=2)
    earlier.link.settimeout(20)
    # Past the stream's own reader, which would answer the ping.
    if b" 101 " not in earlier.link.recv(4096):
        raise NotStaged("the first upgrade was refused")
    cluster.pause("gateway-0")
    cluster.resume(*away)
    later = Stream(cluster.http[1], key, session="desk", accounts="2,3")
    if not later.until(lambda message: message["type"] == "ready", 20):
        raise NotStaged("the second connection did not become ready")
    cluster.resume("gateway-0")
    later.next(3)
    earlier.link.sendall(earlier.frame(b"", 10))
    for _ in range(5):
        later.send({"op": "sync", "id": 1})
        if closing := later.until(lambda message: message["type"] == "closing", 1):
            return True, f"the later connection was closed with {closing['error']}"
    return False, "the later connection stayed open"


main(stage, 120)
