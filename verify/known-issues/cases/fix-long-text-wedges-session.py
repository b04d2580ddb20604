#!/usr/bin/env python3
"""One order with a Text of 512 bytes stops a FIX session until it is reset.

The Logout does not use up the message's number, so each later Logon asks for it again, the engine resends it, and the
same Logout follows. A cancel that was sent behind it never gets through.
"""

from fixlab import Cluster, Session, conclude, now, order, show


def scenario():
    with Cluster() as cluster:
        session = Session(cluster)
        session.log_on(0)
        session.send("D", order("resting", 1, "buy", 1, 100))
        session.drain()
        session.write(session.make("D", order("wordy", 1, "buy", 1, 100) + "|58=" + "x" * 512),
                      session.make("F", f"11=cancel|41=resting|1=1|55=A-Q|60={now()}"))
        session.drain(2)
        logouts = 0
        for attempt in range(5):
            if session.closed:
                session.log_on(attempt % 2)
                got = session.drain(2)
                print(*map(show, got), sep="\n")
                logouts += any(m[35] == "5" for m in got)
        left = [o["label"] for o in cluster.open_orders(1)]
    return not left, f"expected the session to get past the message and cancel its order; {logouts} of 5 later Logons ended in a Logout, and {left} is open"


conclude(scenario)
