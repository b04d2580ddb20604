#!/usr/bin/env python3
"""The answer to an OrderStatusRequest has a lower CumQty than a fill that the session was sent before it.

One large order is hit about 3,000 times a second, while its session asks for its status.
"""
import threading
import time

from fixlab import Cluster, Session, conclude, order


def scenario():
    with Cluster() as cluster:
        maker, taker = Session(cluster, "MAKER"), Session(cluster, "TAKER")
        maker.log_on(0, "9002=1")
        taker.log_on(1, "9002=2")
        maker.send("D", order("big", 1, "sell", 1_000_000, 1))
        maker.drain()

        def hit():
            for n in range(1, 20_000):
                taker.send("D", order(n, 2, "buy", 1, 1))
                time.sleep(0.0002)

        hitter = threading.Thread(target=hit)
        hitter.start()
        filled, statuses, behind = 0, 0, []
        maker.send("H", "11=big")
        while hitter.is_alive() and (message := maker.take()):
            maker.serve(message)
            if message.get(150) == "F":
                filled = int(message[14])
            elif message.get(150) == "I":
                statuses += 1
                behind += [f"CumQty {message[14]} after a fill with {filled}"] * (int(message[14]) < filled)
                maker.send("H", "11=big")
        hitter.join()
    return not behind, f"expected no status to be older than the fills before it; {len(behind)} of {statuses} were: {behind[:2]}"


conclude(scenario)
