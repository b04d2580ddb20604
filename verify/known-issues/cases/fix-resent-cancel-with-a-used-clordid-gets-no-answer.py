#!/usr/bin/env python3
"""A FIX cancel that repeats an earlier one, ClOrdID and all, gets no answer if its first arrival is a resend.

The door takes the earlier cancel's receipt for this one's. `control` sends it as a first sending, which is `duplicate_id`.
"""
import sys

from fixlab import Cluster, NotStaged, Session, conclude, now, order, show


def scenario():
    with Cluster() as cluster:
        firm = Session(cluster)
        firm.log_on(0)
        cancel = f"11=c|41=1|1=1|55=A-Q|60={now()}"
        firm.send("D", order(1, 1, "buy", 5, 50))
        firm.send("F", cancel)
        if [m.get(150) for m in firm.drain(2)] != ["0", "4"]:
            raise NotStaged("the order was not placed and cancelled")
        firm.link.close()
        if "control" in sys.argv:
            firm.log_on(1)
            firm.send("F", cancel)
        else:
            firm.make("F", cancel)
            firm.log_on(1)
        answers = [show(m) for m in firm.drain(3) if m[35] in "89j3"]
    return len(answers) == 1, f"expected one answer; got {answers}"


conclude(scenario)
