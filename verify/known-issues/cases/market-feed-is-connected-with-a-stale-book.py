#!/usr/bin/env python3
"""After a move, MarketFeed.isConnected() is true from the first pair's depth on, while the other pair's LocalBook is still the old gateway's.

The feed's gateway is killed, and a bid is placed in each pair through the other. `control` kills nothing. The program is StaleBook.java.
"""
import sys
from firm_program import start_java, verdict
from testbed import main, order


def stage(cluster):
    cluster.start()
    cluster.deposit([(1, "EUR", 1000)], "opening")
    program = start_java(cluster, "StaleBook.java")
    try:
        used = int(program.stdout.readline())
        if "control" not in sys.argv:
            cluster.kill(f"gateway-{used}")
        for number, pair in enumerate(("GOLD-EUR", "TIN-EUR"), 1):
            cluster.decided("POST", "orders", order(1, number, pair=pair), gateway=1 - used)
        print(file=program.stdin, flush=True)
        return verdict(program)
    finally:
        program.kill()


main(stage, 90)
