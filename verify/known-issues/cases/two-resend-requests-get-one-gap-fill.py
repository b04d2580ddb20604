#!/usr/bin/python3
"""Two ResendRequests arrive together: for an old report, and for all from the middle of a run of heartbeats.

The second must be answered by a message with its BeginSeqNo. An engine that expects that number drops a gap fill with a lower one as a duplicate, and waits.
The control sends only the second.
"""
from fixlab import *


def scenario():
    with Cluster() as cluster:
        session = Session(cluster)
        session.log_on(0, "9002=1")

        def number_of_answer(kind, fields):
            session.send(kind, fields)
            if not (answers := session.drain(2)):
                raise NotStaged(f"{fields} got no answer")
            return answers[0][34]

        report = number_of_answer("D", order("a", 1, "buy", 1, 1))
        middle = [number_of_answer("1", f"112={n}") for n in range(3)][1]
        number_of_answer("D", order("b", 1, "buy", 1, 1))
        first = [] if "control" in sys.argv else [session.make("2", f"7={report}|16={report}")]
        session.write(*first, session.make("2", f"7={middle}|16=0"))
        numbers = [message[34] for message in session.drain(2)]
        return middle in numbers, f"asked from {middle}, and got {numbers}"


conclude(scenario, 60)
