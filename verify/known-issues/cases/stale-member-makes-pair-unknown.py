#!/usr/bin/env python3
"""A gateway's market-data thread takes the venue from the first funds member that answers. If that one missed `pair add`, a pair
that the same gateway lists gets the final 422 unknown_pair. The other two members are paused for a moment, so that the one
which is behind answers first.
"""
from ways_in import *


def case(cluster):
    reader = Http(cluster.http[0], cluster.key("trader"))
    reader.get("key")
    members = [name for name, process in cluster.processes.items() if process["role"] == "funds"]
    behind = next(name for name in members if not cluster.processes[name].get("leader"))
    others = [name for name in members if name != behind]
    try:
        os.kill(cluster.pid(behind), signal.SIGSTOP)
        time.sleep(8)
        cluster.cli("pair", "add", "ETH-BTC", "--base", "ETH", "--quote", "BTC", "--tick-size", "0.01", "--lot-size", "0.01")
        listed = [pair["pair"] for pair in reader.get("listing")[1]["pairs"]]
        for name in others:
            os.kill(cluster.pid(name), signal.SIGSTOP)
        os.kill(cluster.pid(behind), signal.SIGCONT)
        status, answer = reader.get("depth?pair=ETH-BTC")
    finally:
        for name in members:
            os.kill(cluster.pid(name), signal.SIGCONT)
    return status == 422, f"expected 200 or 503 for a pair in the gateway's listing {listed}; got {status} {answer}"


reproduce(case)
