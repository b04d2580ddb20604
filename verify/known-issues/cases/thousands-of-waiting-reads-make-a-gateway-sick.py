#!/usr/bin/env python3
"""A key asks on 300 WebSockets for the open orders of 256 accounts, which have 4,000 each, and reads nothing. On a crowded host its gateway is called sick.

The first collections copy the reads that wait. `control` asks as often for one of the accounts, which can show it too.
"""
import json
import socket
import sys
import time
from base64 import b64encode

from testbed import Stream, main, order

ACCOUNTS, EACH = 256, 4_000


def stage(cluster):
    cluster.start().deposit([(account, "EUR", 10**7) for account in range(1, ACCOUNTS + 2)], "opening")
    rows = "".join(f"0,{1 + n % ACCOUNTS},new,{n + 1},GOLD-EUR,buy,limit,gtc,1,1,\n" for n in range(ACCOUNTS * EACH))
    head = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"
    cluster.must("send", "--file", cluster.file("orders.csv", head + rows))
    cluster.must("key", "issue", "reader", "--access", "read", "--accounts", "all")
    key = cluster.key("keys/reader")
    framer = Stream(cluster.http[1], key, accounts="none")
    cluster.decided("POST", "orders", order(ACCOUNTS + 1, 1))
    time.sleep(5)
    before = cluster.notes("gateway-0").count("is sick")
    host, port = cluster.http[0].rsplit(":", 1)
    upgrade = (f"GET /v1/stream?accounts=none HTTP/1.1\r\nHost: {host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
               f"Sec-WebSocket-Key: {b64encode(bytes(16)).decode()}\r\nSec-WebSocket-Version: 13\r\nAuthorization: Bearer {':'.join(key)}\r\n\r\n")
    reads = [{"op": "orders", "account": 1 if "control" in sys.argv else 1 + n % ACCOUNTS} for n in range(256)]
    held = []
    for _ in range(300):
        held.append(socket.create_connection((host, int(port)), 10))
        held[-1].sendall(upgrade.encode())
        held[-1].recv(64)
        held[-1].sendall(framer.frame(json.dumps(reads).encode()))
    waits, end = [], time.monotonic() + 15
    while (started := time.monotonic()) < end:
        cluster.decided("POST", "orders", order(ACCOUNTS + 1, len(waits) + 2))
        waits.append(time.monotonic() - started)
        time.sleep(0.05)
    times = cluster.notes("gateway-0").count("is sick") - before
    return times > 0, (f"expected the gateway to stay well; it was called sick {times} times, and another key's orders took "
                       f"{sorted(waits)[len(waits) // 2]:.3f} s at the median and {max(waits):.3f} s at most; it holds {cluster.resident_mib('gateway-0')} MiB")


main(stage, 240)
