#!/usr/bin/env python3
"""A FIX order that is numbered before its session's first Logon gets no answer, if another had its ClOrdID and terms.

An engine that has changed its SenderCompID sends the same bytes as a true copy. `control` sends the order after the Logon.
"""
import sys

from fixlab import Cluster, NotStaged, Session, conclude, order, show


def scenario():
    with Cluster() as cluster:
        first, second = Session(cluster), Session(cluster, "SECOND")
        bid = order("bid", 1, "buy", 1, 50)
        first.log_on(0)
        first.send("D", bid)
        if not first.drain(2):
            raise NotStaged("the first order got no report")
        if "control" in sys.argv:
            second.log_on(0)
            second.send("D", bid)
        else:
            second.make("D", bid)
            second.log_on(0)
        answers = [show(m) for m in second.drain(3) if m[35] in "8j"]
    return len(answers) == 1, f"expected one answer; got {answers}"


conclude(scenario)
