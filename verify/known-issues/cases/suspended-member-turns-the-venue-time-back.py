#!/usr/bin/env python3
"""A funds member whose machine was suspended leads with a stopped venue's time, though all three wall clocks are right.

The monotonic clock does not count a suspension. The member takes the difference for a step of all wall clocks, and doubts it for as
long as it is large, up to a minute. It never looks at the venue's time of the other two. If it leads meanwhile, expired orders
trade, requests are accepted after their valid_until, and trades get times from before their orders were sent.
With "control" the member is only paused for as long, and its monotonic clock goes on.
"""
import json
import os
import signal
import struct
import sys
import time
import tomllib
import urllib.error
import urllib.request
from datetime import datetime, timezone

from programs import library
from rig import NotStaged, main, wait_for

MEMBER, AWAY = "funds-1", 30


def stage(cluster):
    def api(path, **body):
        ask = urllib.request.Request(f"{url}/v1/{path}", json.dumps(body).encode() if body else None, {"Authorization": f"Bearer trader:{secret}"})
        try:
            return json.load(urllib.request.urlopen(ask, timeout=20))
        except urllib.error.HTTPError as error:
            return json.load(error)

    def at(seconds):
        return datetime.fromtimestamp(time.time() + seconds, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")

    shim, lost = library("suspend.c", cluster.scratch), cluster.file("lost", "\0" * 8)
    cluster.start(failure_timeout_ms=1000)
    url = cluster.processes()["gateway-0"]["endpoints"]["http"]
    secret = tomllib.loads((cluster.dir / "credentials" / "trader.toml").read_text())["secret"]
    cluster.kill(MEMBER)
    os.environ.update(LD_PRELOAD=shim, SUSPENDED_SECONDS=str(lost))
    cluster.node(MEMBER)
    del os.environ["LD_PRELOAD"]
    wait_for("the member", lambda: cluster.processes()[MEMBER]["state"] == "live")
    time.sleep(2)

    os.kill(cluster.pid(MEMBER), signal.SIGSTOP)
    time.sleep(AWAY + 0.1)
    if "control" not in sys.argv:
        with open(lost, "r+b") as file:
            file.write(struct.pack("q", AWAY))
    os.kill(cluster.pid(MEMBER), signal.SIGCONT)
    wait_for("the member to lead", lambda: cluster.run("hand-over", "--to", MEMBER, "--timeout", 3).returncode == 0, 15)

    order = dict(pair="GOLD-EUR", price="10", quantity="1")
    if api("orders", account=1, client_order_id=1, side="sell", expires_at=at(2), **order).get("event") != "accepted":
        raise NotStaged("the first order was not accepted")
    time.sleep(8)
    late = api("orders", account=2, client_order_id=2, side="buy", tif="ioc", valid_until=at(-5), **order)
    sent = time.time()
    api("orders", account=2, client_order_id=3, side="buy", tif="ioc", **order)
    time.sleep(1)
    fills = api("fills?account=1")["fills"]
    print(late, fills, *cluster.notes(MEMBER).splitlines()[-4:], sep="\n")
    early = f", timed {sent - int(fills[0]['time_us']) / 1e6:.0f} s before its taker was sent" if fills else ""
    return bool(fills) or late.get("event") == "accepted", (
        f"expected no fill 6 s after an order's expiry, and `stale` 5 s after a valid_until; "
        f"got {len(fills)} fill{early}, and {late.get('event') or late}")


main(stage, 300)
