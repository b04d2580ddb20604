#!/usr/bin/env python3
"""docs/faults.md: after a pause of funds, "Clients resend, and get the same answers"; in an overload "the heaviest senders wait".

With the limits of 4 GiB machines, one key sends on 48 connections while funds is paused, so that their windows fill. Funds then remembers more
answers than its limit before any client can acknowledge one, and evicts the key's live sessions, starting with the quietest.
"""

from concurrent.futures import ThreadPoolExecutor

from testbed import NotStaged, Stream, main, order

SENDERS, CONNECTIONS, ROWS, LULL_SECONDS = 3, 16, 1_100_000, 10
HEADER = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"
FUNDS = ("funds-0", "funds-1", "funds-2")


def stage(cluster):
    cluster.start("--matching", 2, "--set", f"memory_bytes={3 << 30}")
    cluster.deposit([(account, "EUR", 1_000_000_000) for account in range(1, 101)], "opening")
    quiet = Stream(cluster.http[0], cluster.key(), accounts=100)
    quiet.until(lambda m: m["type"] == "ready", 20)
    quiet.send({"op": "new", **order(100, 1)})
    quiet.until(lambda m: m.get("reports"), 10)

    def send(first):
        rows = "".join(f"{LULL_SECONDS * 1_000_000 if n else 0},{first + n % CONNECTIONS},new,{n + 1},{'GOLD' if n % 2 else 'TIN'}-EUR,buy,limit,"
                       f"{'ioc' if n else 'gtc'},1,1,\n" for n in range(ROWS))
        return cluster.run("send", "--file", cluster.file(f"orders-{first}.csv", HEADER + rows), "--connections", CONNECTIONS)

    firsts = range(1, SENDERS * CONNECTIONS, CONNECTIONS)
    with ThreadPoolExecutor(SENDERS) as pool:
        senders = [pool.submit(send, first) for first in firsts]
        while not all(cluster.call("GET", "orders", {"account": first})[1].get("orders") for first in firsts):
            quiet.until(lambda _: False, 0.2)
        cluster.pause(*FUNDS)
        quiet.until(lambda _: False, LULL_SECONDS + 8)
        cluster.resume(*FUNDS)
        ended = None
        while not all(sender.done() for sender in senders):
            ended = ended or quiet.until(lambda m: m["type"] == "closing", 0.5)
    if not ended:
        quiet.send({"op": "new", **order(100, 2)})
        ended = quiet.until(lambda m: m["type"] == "closing", 5)
    failures = [sender.result().stderr.strip().splitlines()[-1] for sender in senders if sender.result().returncode]
    if any("session_expired" not in failure for failure in failures):
        raise NotStaged(f"send failed otherwise: {failures}")
    return bool(failures or ended), (
        f"expected {SENDERS} sends to finish and the quiet WebSocket to trade on; got the failures {failures}, and the WebSocket got {ended}")


main(stage, 330)
