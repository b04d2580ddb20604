#!/usr/bin/env python3
"""A drop copy of more than eight accounts is refused its first Logon while a shard is down, although its accounts have nothing there.

Only account 20 has an order on that shard, and its cancel waits. The listing of the key's orders waits for that cancel.
"""
import signal
import time

from fixlab import Cluster, NotStaged, Session, conclude, show


def scenario():
    with Cluster(range(1, 21)) as cluster:
        cluster.http("orders", dict(account=20, client_order_id=7, pair="B-Q", side="buy", price="5", quantity="1"))
        cluster.open_orders(20)
        for process in cluster.processes:
            if any(service["name"] == "shard-1" for service in process["services"]):
                cluster.signal(process, signal.SIGSTOP)
        cluster.http("cancels", dict(account=20, client_order_id=8, pair="B-Q", target_client_order_id=7))
        time.sleep(4)
        copy = Session(cluster, target="KESTREL-COPY")
        copy.connect(0, "9002=1-10")
        if not (reply := copy.take(15)):
            raise NotStaged("the Logon got no answer")
    return reply[35] == "A", f"expected a Logon; got {show(reply)}"


conclude(scenario)
