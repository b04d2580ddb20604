#!/usr/bin/env python3
"""A key that asks for 10,000 open orders on hundreds of WebSockets, and reads nothing, has its gateway called sick.

The unread answers stay within the memory budget, but the collections that copy them take hundreds of milliseconds.
"""
import json
import socket
import time
from base64 import b64encode

from testbed import NotStaged, Stream, main, order


def stage(cluster):
    cluster.start().deposit([(2, "EUR", 10**7)], "opening")
    key = cluster.key()
    maker = Stream(cluster.http[1], key, accounts="none")
    maker.until(lambda message: message["type"] == "ready", 20)
    for first in range(1, 10_001, 250):
        maker.send([{"op": "new", **order(2, number)} for number in range(first, first + 250)])
        if not maker.until(lambda message: any(each["client_order_id"] == first + 249 for each in message.get("reports", [])), 20):
            raise NotStaged("the orders were not placed")
    gateway = next(p["name"] for p in cluster.processes() if p["role"] == "gateway")
    before = cluster.notes(gateway).count("is sick")
    host, port = cluster.http[0].rsplit(":", 1)
    upgrade = (f"GET /v1/stream?accounts=none HTTP/1.1\r\nHost: {host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
               f"Sec-WebSocket-Key: {b64encode(bytes(16)).decode()}\r\nSec-WebSocket-Version: 13\r\nAuthorization: Bearer {':'.join(key)}\r\n\r\n")
    held = []
    for _ in range(300):
        held.append(socket.create_connection((host, int(port)), 10))
        held[-1].sendall(upgrade.encode())
        held[-1].recv(64)
        held[-1].sendall(maker.frame(json.dumps([{"op": "orders", "account": 2}] * 256).encode()))
    time.sleep(8)
    times = cluster.notes(gateway).count("is sick") - before
    return times > 0, f"expected the gateway to stay well; it was called sick {times} times"


main(stage, 180)
