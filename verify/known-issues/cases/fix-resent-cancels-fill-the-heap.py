#!/usr/bin/env python3
"""A trade key's FIX sessions send PossDup copies of cancels that funds has accepted. Each leaves its OrigClOrdID in TargetNames, outside
every budget. The gateway has the smallest supported heap. `control`: the same messages, but fewer distinct ones, sent again and again."""
import sys, time
from fixlab import *
N, STEP = 125_000, 2500
def sync(s):
    s.send("1", "112=sync")
    while m := s.take(30):
        s.serve(m)
        if m[35] == "0" and m.get(112) == "sync": return True
        if m[35] in "35j": print(show(m)[:200])
    return False
def ended(c, gateway, n):
    time.sleep(5); notes = c.output(gateway)
    if c.is_running(gateway) and "OutOfMemory" not in notes: raise NotStaged(f"session {n + 1} stopped, and the gateway runs: {notes[-600:]}")
    return False, f"expected the gateway to live; in session {n + 1} it ended: {notes[-300:]}"
def scenario():
    with Cluster(failure_timeout_ms=1000) as c:
        c.restart_with_heap(c.gateways[0], "384m"); time.sleep(2)
        gateway, sessions, start = c.gateways[0], [], time.time()
        for n in range(7):
            s = Session(c, f"F{n}"); sessions.append(s)
            try: s.connect(0, "141=Y")
            except OSError: return ended(c, gateway, n)
            if not s.take(20): return ended(c, gateway, n)
            for at in range(0, N, STEP):
                t, base = now(), 0 if "control" in sys.argv else at
                texts = [f"11={i + 1}|41={'x' * 500}|1=1|55=A-Q|60={t}" for i in range(base, base + STEP)]
                for copy in [False, True] if n == 0 and base == at else [True]:
                    s.write(*(s.frame("F", text, s.next + k, t if copy else None) for k, text in enumerate(texts))); s.next += STEP
                    if not sync(s):
                        return ended(c, gateway, n)
                for other in sessions[:-1]: other.send("0")
            print("session", n + 1, "done after", int(time.time() - start), "s", flush=True)
    return True, "the gateway lives"
conclude(scenario, 400)
