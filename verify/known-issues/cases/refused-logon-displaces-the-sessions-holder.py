#!/usr/bin/python3
"""A key's 32 FIX sessions use its 16 moduli (tag 9002) on each of two gateways, and other engines of the key keep trying with another one. A session
that is busy logs on at the other gateway, with the same terms, while its old connection is open. It must get the session, or be refused
with the old connection kept. It is a race, so it is tried up to 80 times. With `control` no other engine is trying."""
import sys
import time

sys.dont_write_bytecode = True
from fixlab import Cluster, Session, conclude


def scenario():
    with Cluster(failure_timeout_ms=1000) as cluster:
        holders = {modulus: Session(cluster, f"S{modulus}") for modulus in range(2, 34)}
        for modulus, session in holders.items():
            session.log_on(modulus // 18, f"9002=1-1000%{modulus}=1")
        old = holders[17]
        for turn in range(1, 81):
            waiters = [] if "control" in sys.argv else [Session(cluster, f"W{n}") for n in range(40)]
            for waiter in waiters:
                waiter.connect(0, "141=Y|9002=1-1000%50=1")
                time.sleep(0.005)
            old.drain(0.1)
            new = Session(cluster, old.firm)
            new.connect(1, "141=Y|9002=1-1000%17=1")
            for _ in range(200):
                old.send("1", "112=busy")
                time.sleep(0.0003)
            reply = new.take(15)
            old.drain(0.1)
            if not reply or reply[35] != "A":
                return not old.closed, f"Logon {turn} was refused ({reply and reply.get(58)}), and the old connection was {'closed' if old.closed else 'kept'}"
            for each in old, *waiters:
                each.link.close()
            old = new
        return True, "80 Logons each got the session"


conclude(scenario, 300)
