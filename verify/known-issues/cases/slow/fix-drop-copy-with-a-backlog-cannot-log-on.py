#!/usr/bin/env python3
"""On a small machine, a drop copy that returns to a backlog gets no answer to its Logons.

The drop copy is away while 300,000 orders are placed, with `memory_bytes` at 2 GB. It logs on with its numbers, and would read and confirm at once.
It should be stalled, and go on until it has every report. `control` keeps it logged on.
"""
import threading
import sys

from fixlab import Cluster, Session, conclude

CONTROL = "control" in sys.argv


ORDERS = 300_000


def read(session, reports, quiet):
    while len(reports) < 2 * ORDERS and (message := session.take(quiet)):
        session.serve(message)
        if message[35] == "8":
            reports.add(message[17])


def scenario():
    with Cluster(memory_bytes=2_000_000_000, failure_timeout_ms=1000) as cluster:
        copy, reports = Session(cluster, target="KESTREL-COPY"), set()
        copy.log_on(1)
        if not CONTROL:
            copy.send("5")
            copy.drain()
        (cluster.folder / "load.csv").write_text(
            "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"
            + "".join(f"{n * 50},2,new,{10**12 + n},B-Q,buy,limit,ioc,1,1,\n" for n in range(1, ORDERS + 1)))
        load = threading.Thread(target=cluster.run, args=("send", "--file", cluster.folder / "load.csv"))
        load.start()
        read(copy, reports, 25)
        load.join()
        tries, before = 0, copy.last_in
        while copy.closed and tries < 3:
            tries += 1
            copy.connect(1)
            read(copy, reports, 25)
        print(*(line for gateway in cluster.gateways for line in cluster.output(gateway).splitlines() if "FIX" in line), sep="\n")
    return len(reports) == 2 * ORDERS, (
        f"expected {2 * ORDERS} reports; got {len(reports)}, and {copy.last_in - before} messages in answer to {tries} Logons")


conclude(scenario, 400)
