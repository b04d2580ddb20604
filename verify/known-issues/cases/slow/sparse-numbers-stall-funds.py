#!/usr/bin/env python3
"""A read-only key sends requests whose numbers are 262,144 apart, at most 40,000 a second. Each is rejected as forbidden, which no rate
limits, and each makes every funds member look up 4,096 blocks of answers. Another key's cancels should go on being answered
promptly, and a member that is killed afterwards should restart as usual. With the argument "control" the numbers are
consecutive.
"""
import threading
from ways_in import *

SECONDS, RUN = 40, 4000
STEP = 1 if "control" in sys.argv else 1 << 18
FUNDS = ("funds-0", "funds-1", "funds-2")


def drain(connection):
    try:
        while connection.socket.recv(1 << 20):
            pass
    except OSError:
        pass


def send_runs(cluster, key, until, sent):
    cancel = lambda step: bytes([2 | 64]) + zig(step) + zig(1) + var(0) + zig(1)
    while time.time() < until:
        try:
            connection, session = Binary(cluster.binary[0], key, timeout=5), os.urandom(8)
            connection.call(b"\1" + session + var(1) + b"\0")
            threading.Thread(target=drain, args=(connection,), daemon=True).start()
            # A fresh session every two seconds, in place of attaching again after an election.
            for run_ in range(20):
                head = b"\0\0\0" + session + var(1) + var(0)
                connection.send(head + cancel((run_ * RUN + 1) * STEP) + cancel(STEP) * (RUN - 1))
                sent[0] += RUN
                time.sleep(0.1)
        except (OSError, EOFError, CannotStage):
            time.sleep(0.2)


def elections(cluster):
    return sum(open(f"{cluster.dir}/run/{name}.out").read().count("Z leads term") for name in FUNDS)


def case(cluster):
    cluster.deposit(1, "USD", 1000)
    key, trader, sent = cluster.issue("reader", "read", "7"), Http(cluster.http[1], cluster.key("trader")), [0]
    before, until, waits, number = elections(cluster), time.time() + SECONDS, [], 0
    threading.Thread(target=send_runs, args=(cluster, key, until, sent), daemon=True).start()
    while time.time() < until:
        number, began = number + 1, time.time()
        cancel = dict(account=1, client_order_id=number, pair="ETH-USD", target_client_order_id=10**9)
        while trader.post("cancels", cancel)[0] != 200 and time.time() - began < 60:
            time.sleep(0.05)
        waits.append(time.time() - began)
        time.sleep(0.02)
    median, changes = sorted(waits)[len(waits) // 2], elections(cluster) - before
    time.sleep(3)
    os.kill(cluster.pid("funds-2"), signal.SIGKILL)
    time.sleep(0.5)
    began = time.time()
    cluster.cli("up")
    restart = time.time() - began
    return changes > 2 or median > 0.2 or max(waits) > 5 or restart > 15, (
        f"expected one leader and prompt answers; got {changes} new leaders, and {len(waits)} cancels answered in {SECONDS} s, with a "
        f"median wait of {median:.3f} s and a longest of {max(waits):.1f} s, beside {sent[0]} requests of the read-only key; "
        f"a member then took {restart:.0f} s to restart")


reproduce(case, seconds=300)
