#!/usr/bin/env python3
"""After cursor_expired, a Logon with ResetSeqNumFlag=Y does not give up the fills as the manual and the Logout say.

A session with an open order stays away until the shard logs are trimmed, and settlement is then paused, so the ledger cannot
serve the gap. The reset should bring a News message cursor_expired and a working session.
"""
import signal
import time

from fixlab import Cluster, NotStaged, Session, conclude, order, show


def watch(session, seconds):
    deadline, got = time.monotonic() + seconds, []
    while not session.closed and time.monotonic() < deadline:
        got += session.drain(0.5)
    print(*map(show, got), sep="\n")
    return got


def scenario():
    with Cluster(segment_bytes=65536, shard_replay_bytes=65536, resume_grace_ms=1000, snapshot_interval_ms=1000) as cluster:
        session, other = Session(cluster), Session(cluster, "OTHER")
        session.log_on(0, "9002=1")
        session.send("D", order("resting", 1, "buy", 1, 50))
        session.drain()
        session.link.close()
        other.log_on(1, "9002=2")
        for batch in range(1, 31):
            other.write(*(other.make("D", order(f"filler-{batch}-{n}", 2, "buy", 1, 1) + "|59=3") for n in range(1000)))
            other.drain(0.3)
        for gateway in cluster.gateways:
            cluster.signal(gateway, signal.SIGKILL)
        time.sleep(3)
        cluster.run("up")
        cluster.look()
        for process in cluster.processes:
            if process["role"] in ("settlement", "spare"):
                cluster.signal(process, signal.SIGSTOP)
        session.log_on(0, "9002=1")
        if not any(m[35] == "5" and m.get(58, "").startswith("cursor_expired") for m in watch(session, 45)):
            raise NotStaged("the session did not get cursor_expired")
        session.log_on(0, "9002=1|141=Y")
        time.sleep(2)
        session.send("D", order("after-reset", 1, "buy", 1, 50))
        got = watch(session, 45)
        placed = [o["label"] for o in cluster.open_orders(1)]
    news = [m[148] for m in got if m[35] == "B"]
    logouts = [m.get(58, "")[:14] for m in got if m[35] == "5"]
    reported = any(m.get(11) == "after-reset" for m in got)
    return "cursor_expired" in news and reported and not logouts, (
        f"expected the News cursor_expired and a working session; got News {news}, Logouts {logouts}, "
        f"and a new order that is open={'after-reset' in placed}, reported={reported}")


conclude(scenario, 400)
