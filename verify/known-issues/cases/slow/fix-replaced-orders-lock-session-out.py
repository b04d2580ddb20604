#!/usr/bin/env python3
"""A trading session with 260,000 open orders, well below its limit of 368,000, is logged out for good once it replaces them.

Each replaced order takes a second row of the session's table. Every later Logon, with or without a reset, gets the same Logout.
"""
import time

from fixlab import Cluster, NotStaged, Session, conclude, order, replace, show

ORDERS, BATCH = 260_000, 2000


def exchange(session, kind, requests):
    """Returns the Logout, if one comes before all the reports."""
    session.sent.clear()
    session.write(*(session.make(kind, fields) for fields in requests))
    left = BATCH
    while left:
        if not (message := session.take(30)) or message.get(150) == "8" or message[35] == "9":
            raise NotStaged(f"got {message and show(message)}")
        if message[35] == "5":
            return message
        session.serve(message)
        left -= message[35] == "8"


def scenario():
    with Cluster() as cluster:
        session = Session(cluster)
        session.log_on(0)
        for first in range(1, ORDERS, BATCH):
            if exchange(session, "D", (order(n, 1 + n % 8, "buy", 1, 100) for n in range(first, first + BATCH))):
                raise NotStaged("a Logout came among the orders")
        for first in range(1, ORDERS, BATCH):
            if logout := exchange(session, "G", (replace(ORDERS + n, n, 1 + n % 8, 1, 99) for n in range(first, first + BATCH))):
                break
        else:
            return True, f"expected all {ORDERS} replaces to be taken, and they were"
        print(f"after about {first} replaces:", show(logout))
        session.sent = {seq: ("0", "", logout[52]) for seq in range(first, session.next)}
        locked_out = []
        for gateway, fields in (1, ""), (0, "141=Y"), (1, "141=Y"):
            time.sleep(1)
            session.log_on(gateway, fields)
            locked_out += [m.get(58) for m in session.drain(2) if m[35] == "5"]
    return False, f"expected {ORDERS} open orders to be within the limit; got a Logout, and {len(locked_out)} of 3 later Logons too: {set(locked_out)}"


conclude(scenario, 500)
