#!/usr/bin/env python3
"""A trade key for one account, with default limits, opens 1,000 binary connections to each gateway. Each subscribes to 256 slices
that span its account and, by their residue, do not hold it, so no report is ever copied and the limit on copies never acts. It
then sends 10,000 orders, one second's allowance. Every event is compared with every slice on the gateway's loop, and another
key's cancels wait. With the argument "control" each connection has one such slice.
"""
from ways_in import *

ACCOUNT, CONNECTIONS, ORDERS, SHARDS = 7, 1000, 10_000, 2
SLICES = 1 if "control" in sys.argv else 256


def subscribe(connection, moduli):
    slices = b"".join(var(ACCOUNT) + var(ACCOUNT) + var(modulus) + var(0) for modulus in moduli)
    connection.send(b"\2" + var(len(moduli)) + slices + var(SHARDS) + (zig(-1) + bytes(4)) * SHARDS)
    connection.receive()
    return connection


def send_orders(connection):
    session = os.urandom(8)
    connection.call(b"\1" + session + var(1) + b"\0")
    # An ioc buy of one lot at one tick, with the next number and the next id.
    order = bytes([1 | 1 << 3 | 128]) + var(ACCOUNT) + zig(1) + var(0) + var(1) + var(1)
    for first in range(0, ORDERS, 2500):
        head = bytes([1 | 1 << 3]) + var(ACCOUNT) + zig(first + 1) + zig(first + 1) + var(0) + var(1) + var(1)
        connection.send(b"\0\0\0" + session + var(1) + var(0) + head + order * 2499)


def case(cluster):
    cluster.deposit(ACCOUNT, "USD", 1000)
    cluster.deposit(1, "USD", 1000)
    key, trader, held = cluster.issue("one", "trade", str(ACCOUNT)), cluster.key("trader"), []
    for where in cluster.binary:
        # A gateway indexes eight moduli, and files any further one as a plain range.
        held.append(subscribe(Binary(where, key), range(11, 19)))
        held += [subscribe(Binary(where, key), [100] * SLICES) for _ in range(CONNECTIONS)]
    sender = Binary(cluster.binary[0], key)
    send_orders(sender)
    time.sleep(0.3)
    began, longest, number = time.time(), 0, 0
    served = began
    while time.time() - served < 150 and (number < 5 or time.time() - served > 1):
        try:
            cancel = dict(account=1, client_order_id=number + 1, pair="ETH-USD", target_client_order_id=99)
            if Http(cluster.http[int(time.time()) % 2], trader).post("cancels", cancel)[0] == 200:
                longest, served, number = max(longest, time.time() - served), time.time(), number + 1
                continue
        except OSError:
            pass
        time.sleep(0.2)
    longest = max(longest, time.time() - served)
    return longest > 5, f"expected another key's cancels to be answered at once; got a wait of {longest:.1f} s, trying both gateways"


reproduce(case)
