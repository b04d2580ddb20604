#!/usr/bin/env python3
"""A FIX Logon that passes its key's share of the gateways' subscriptions gets no service, but displaces the connection that has the session.

Other sessions of the key use all 16 moduli on each gateway, and the Logon needs one more. `control` leaves that Logon out.
"""
import sys

from fixlab import Cluster, NotStaged, Session, conclude, order, show


def scenario():
    with Cluster() as cluster:
        crowd = [Session(cluster, f"CROWD{gateway}") for gateway in range(len(cluster.gateways))]
        for gateway, each in enumerate(crowd):
            each.log_on(gateway, "9002=" + ",".join(f"1-1000%{modulus}=1" for modulus in range(20, 36)))
        firm = Session(cluster)
        firm.log_on(0, "9002=1-1000%20=1")
        firm.drain(2)
        answers = []
        if "control" not in sys.argv:
            standby = Session(cluster)
            standby.connect(1, "141=Y|9002=1-1000%17=1")
            answers = standby.drain(3)
            standby.send("D", order("standby", 1, "buy", 1, 50))
            answers = [show(m) for m in answers + standby.drain(12)]
            if any("|150=0|" in answer for answer in answers):
                raise NotStaged(f"the second Logon was served: {answers}")
        firm.send("D", order("bid", 1, "buy", 1, 50))
        got = firm.drain(3)
    return any(m.get(150) == "0" for m in got), (
        f"expected the first connection to go on; the Logon got {answers}, and the first connection {[show(m) for m in got]}, closed: {firm.closed}")


conclude(scenario)
