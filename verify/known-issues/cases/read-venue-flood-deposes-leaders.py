#!/usr/bin/env python3
"""An operator's key for accounts 100-199 only, with the default rate of 10,000 a second, sends ReadVenue calls of nine bytes in bursts,
35,000 a second. They count against no rate and no queue, and funds writes the whole venue for each: 12 KiB with 400 pairs.
Another key's cancels should go on being answered. The processes are sized as on a machine of 4 GiB, unless
KESTREL_JAVA_OPTIONS is set. With the argument "control" no such call is sent.
"""
import threading
from ways_in import *

SECONDS = 30
BURST = framed(b"\0\0" + bytes([41]) + var(1) + var(0)) * 35_000
MORE_PAIRS = "".join(f"A{number}-USD,A{number},USD,0.01,0.001\n" for number in range(398))


def flood(cluster, key, until):
    while time.time() < until:
        try:
            connection = Binary(cluster.binary[0], key, timeout=5)
            connection.socket.sendall(BURST)
            time.sleep(1)
        except (OSError, EOFError, CannotStage):
            time.sleep(0.2)


def elections(cluster):
    count = 0
    for name in ("funds-0", "funds-1", "funds-2"):
        with open(f"{cluster.dir}/run/{name}.out") as notes:
            count += len(re.findall(r"Z leads term", notes.read()))
    return count


def case(cluster):
    cluster.deposit(1, "USD", 1000)
    key, trader = cluster.issue("desk", "operate", "100-199"), Http(cluster.http[1], cluster.key("trader"))
    before, until, longest, number = elections(cluster), time.time() + SECONDS, 0, 0
    if "control" not in sys.argv:
        threading.Thread(target=flood, args=(cluster, key, until), daemon=True).start()
    served = time.time()
    while time.time() < until:
        number += 1
        if trader.post("cancels", dict(account=1, client_order_id=number, pair="ETH-USD", target_client_order_id=10**9))[0] == 200:
            longest, served = max(longest, time.time() - served), time.time()
        time.sleep(0.02)
    longest, changes = max(longest, time.time() - served), elections(cluster) - before
    most = max(cluster.resident_mib(name) for name in ("funds-0", "funds-1", "funds-2"))
    return changes > 2 or longest > 5, (f"expected one leader and prompt answers; got {changes} new leaders in {SECONDS} s, "
                                        f"a wait of {longest:.1f} s, and a funds member of {most} MiB")


os.environ.setdefault("KESTREL_JAVA_OPTIONS", "-XX:MaxRAM=4g")
reproduce(case, pairs=PAIRS + MORE_PAIRS)
