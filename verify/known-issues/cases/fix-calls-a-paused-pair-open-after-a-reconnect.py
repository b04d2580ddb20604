#!/usr/bin/python3
"""A breaker pauses a pair for ten minutes, and the venue is halted. Twenty FIX sessions, which have heard all that, reconnect. At `venue open`, during which matching stands still for a moment,
the pause runs on, so none may be told that the pair has reopened (326=3, state=open). With `control` they stay connected."""
import signal
import sys
import time

sys.dont_write_bytecode = True
from fixlab import Cluster, NotStaged, Session, conclude
from quoting import sync


def scenario():
    with Cluster(failure_timeout_ms=1000) as cluster:
        sessions = [Session(cluster, f"S{n}") for n in range(20)]
        for n, session in enumerate(sessions):
            session.log_on(n % 2)
        cluster.run("pair", "protect", "A-Q", "--breaker-bps", 100, "--breaker-window-ms", 60000, "--breaker-pause-ms", 600000,
                    "--reference-price", 100)
        for account, side in (1, "sell"), (2, "buy"):
            cluster.http("orders", {"account": account, "client_order_id": 1, "pair": "A-Q", "side": side, "price": "120", "quantity": "1"})
        cluster.run("venue", "halt")
        for n, session in enumerate(sessions):
            sync(session)
            if "control" not in sys.argv:
                session.link.close()
                session.log_on(n % 2)
                sync(session)
        matching = [each for each in cluster.processes if each["name"].startswith("match")]
        for each in matching:
            cluster.signal(each, signal.SIGSTOP)
        cluster.run("venue", "open")
        time.sleep(1)
        for each in matching:
            cluster.signal(each, signal.SIGCONT)
        told = [[(m[326], m[58].split(" maker")[0].split(" pair_seq")[0]) for m in sync(session) if m[35] == "f" and m[55] == "A-Q" and 326 in m]
                for session in sessions]
        if cluster.http("depth?pair=A-Q")["state"] != "auction" or not all(told):
            raise NotStaged(f"the pair is not paused, or a session heard nothing: {told}")
        wrong = [each for each in told if any(status == "3" for status, _ in each)]
        return not wrong, (f"the pair is still paused; {len(wrong)} of 20 sessions were told that it trades, "
                           f"{sum(each[-1][0] == '3' for each in told)} as the last word: {(wrong or told)[0]}")


conclude(scenario, 200)
