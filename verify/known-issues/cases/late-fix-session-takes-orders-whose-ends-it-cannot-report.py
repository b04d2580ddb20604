#!/usr/bin/python3
"""With a disk budget of 48 MiB, a FIX session places orders until it is told too_many_orders. Later sessions of its key do the same.
Each then cancels its orders, the latest session first, and must hear of them all. In the control there are only two sessions.
"""
from fixlab import *


def exchange(session, kind, bodies, others=()):
    """Sends a round, and returns its execution reports, which are fewer if the session falls silent."""
    session.write(*[session.make(kind, body) for body in bodies])
    for other in others:
        other.drain(0)
    reports = []
    heard = time.monotonic()
    while len(reports) < len(bodies) and not session.closed and time.monotonic() < heard + 15:
        if not (message := session.take(0.1)):
            for other in others:
                other.drain(0)
            continue
        heard = time.monotonic()
        session.serve(message)
        if message[35] == "5":
            print("Logout:", message.get(58))
        reports += [message] * (message[35] in ("8", "9") and message.get(150) not in ("A", "6"))
    return reports


def fill(session, account, others):
    """Returns the ids of the orders that rest, and whether the session still answers."""
    placed = []
    for first in range(0, 60000, 500):
        reports = exchange(session, "D", [order(f"o{n}", account, "buy", 1, 10) for n in range(first, first + 500)], others)
        placed += [report[11] for report in reports if report[39] == "0"]
        if len(placed) < first + 500:
            print(f"account {account}: {len(placed)} orders, then", reports[-1].get(58) if len(reports) == 500 else "silence", flush=True)
            break
    return placed, len(reports) == 500


def scenario():
    with Cluster(range(1, 60), ("--matching", 2), failure_timeout_ms=1500, disk_budget_bytes=48 << 20, funds_segment_bytes=1 << 20, segment_bytes=1 << 20) as cluster:
        sessions, placed = [], []
        for account in range(1, 3 if "control" in sys.argv else 50):
            session = Session(cluster, f"FIRM{account}")
            try:
                session.log_on(fields=f"9002={account}")
            except NotStaged:
                break
            placed.append(fill(session, account, sessions)[0])
            sessions.append(session)
        for account in range(len(sessions), 0, -1):
            session, mine = sessions[account - 1], placed[account - 1]
            for first in range(0, len(mine), 500):
                names = mine[first:first + 500]
                reports = exchange(session, "F", [f"11=c{name}|41={name}|1={account}|55=A-Q|54=1|60={now()}" for name in names], [s for s in sessions if s is not session])
                if len(reports) < len(names):
                    return False, f"session {account} of {len(sessions)} heard of {first + len(reports)} cancels of {len(mine)}; closed: {session.closed}; {len(cluster.open_orders(account))} orders rest"
        return True, f"all {len(sessions)} sessions heard of all {sum(map(len, placed))} cancels"


conclude(scenario, 150)
