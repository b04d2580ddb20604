#!/usr/bin/env python3
"""An OrderStatusRequest says OrdStatus=8 (Rejected, unknown) of the session's own order, which then trades.

A market buy without CashOrderQty waits in funds for the account's earlier results, and the status request passes it.
"""

from fixlab import Cluster, Session, conclude, now, order, show


def scenario():
    wrong, tries = 0, 10
    with Cluster() as cluster:
        session = Session(cluster)
        session.log_on(0)
        session.send("D", order("offer", 2, "sell", 100, 100))
        session.drain()
        for n in range(tries):
            session.write(session.make("D", order(f"bid{n}", 1, "buy", 1, 50)),
                          session.make("D", f"11=market{n}|1=1|55=A-Q|54=1|60={now()}|38=1|40=1"),
                          session.make("H", f"11=market{n}|1=1"))
            got = [m for m in session.drain(0.5) if m.get(11) == f"market{n}"]
            if any(m[150] == "I" and m[39] == "8" for m in got) and any(m[150] == "F" for m in got):
                wrong += 1
                print(*map(show, got * (wrong == 1)), sep="\n", end="")
    return not wrong, f"\nexpected PendingNew or later; in {wrong} of {tries} tries the status said Rejected, and the order was then filled"


conclude(scenario)
