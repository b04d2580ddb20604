#!/usr/bin/env python3
"""With no key, open as many connections as a gateway's HTTP port holds, and keep each alive with a request that gets a 401
every 20 seconds. A trader with a valid key should still be able to cancel. It needs 10,100 open files.
"""
from ways_in import *

ASK = b"GET /v1/key HTTP/1.1\r\n\r\n"


def case(cluster):
    cluster.deposit(1, "USD", 1000)
    where, trader, held = cluster.http[0], cluster.key("trader"), []
    cancel = dict(account=1, client_order_id=1, pair="BTC-USD", target_client_order_id=9)
    for _ in range(10_050):
        held.append(socket.create_connection(where, timeout=20))
        held[-1].sendall(ASK)
    served, tries = 0, 0
    for _ in range(4):
        for connection in held:
            try:
                connection.recv(4096)
                connection.sendall(ASK)
            except OSError:
                pass
        for _ in range(20):
            tries += 1
            try:
                served += Http(where, trader).post("cancels", cancel)[0] == 200
            except OSError:
                pass
            time.sleep(1)
    return served < tries, f"expected {tries} of a valid key's {tries} cancels to be served over 80 s; got {served}"


reproduce(case)
