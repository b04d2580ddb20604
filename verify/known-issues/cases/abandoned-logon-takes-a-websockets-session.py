#!/usr/bin/python3
"""A client asks a paused gateway for a named WebSocket, gives up, and gets it from the other. The first resumes, and has not heard the hang-up.
The client must keep its session.

With `control`, the client never asks the paused gateway.
"""
import sys

sys.dont_write_bytecode = True
from testbed import NotStaged, Stream, main


def stage(cluster):
    cluster.start()
    cluster.pause("gateway-0")
    # It stays open, as it would seem to a gateway whose network had lost the hang-up.
    abandoned = None if "control" in sys.argv else Stream(cluster.http[0], cluster.key(), session="desk")
    stream = Stream(cluster.http[1], cluster.key(), session="desk")
    if not stream.until(lambda message: message["type"] == "ready", 20):
        raise NotStaged("the second gateway did not become ready")
    cluster.resume("gateway-0")
    closing = None
    for _ in range(5):
        stream.send({"op": "sync", "id": 1})
        if closing := stream.until(lambda message: message["type"] == "closing", 1):
            break
    if abandoned:
        abandoned.link.close()
    return (True, f"the live connection was closed with {closing['error']}") if closing else (False, "the live connection stayed open")


main(stage, 90)
