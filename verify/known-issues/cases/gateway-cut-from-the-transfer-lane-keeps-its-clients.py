#!/usr/bin/env python3
"""A gateway that cannot reach the transfer lane counts as sound. Its streams get no notices or reversals, and `sync` never replies.

One gateway is cut from the lane's two processes, and still reaches each shard. The other gateway is whole.
With `control` it is cut from a shard's two processes instead, which the stream survives.
"""
import sys
import time

from programs import cut_links
from testbed import NotStaged, Stream, main


def stage(cluster):
    cluster.start("--set", "ailments=1", "--set", "failure_timeout_ms=400")
    service = "shard-0" if "control" in sys.argv else "transfers"
    twins = [process["name"] for process in cluster.processes() if service in [held["name"] for held in process["services"]]]
    streams = [Stream(gateway, cluster.key()) for gateway in cluster.http]
    if not all(stream.until(lambda message: message["type"] == "ready", 10) for stream in streams):
        raise NotStaged("a stream did not open")
    cut_links(cluster.folder, ["gateway-0"], twins)
    time.sleep(1)
    if cluster.decided("POST", "deposits", {"reference": "wire-1", "account": 1, "asset": "EUR", "amount": "5"}, key=cluster.key("operator"))[0] != 200:
        raise NotStaged("the deposit failed")
    got = []
    for stream in reversed(streams):
        stream.send({"op": "sync"})
        seen = set()
        stream.until(lambda message: seen.update({"notices"} & message.keys(), {message["type"]} & {"reply", "closing"}) or "reply" in seen, 25)
        got.insert(0, sorted(seen))
    if got[1] != ["notices", "reply"]:
        raise NotStaged(f"the whole gateway gave {got[1]}")
    return not got[0], f"expected the deposit's notice and the reply to sync, or a close, within 25 s; got {got[0] or 'nothing'} on the gateway that is cut"


main(stage, 150)
