#!/usr/bin/env python3
"""examples/market_maker.py keeps a reversed trade in its position. It buys 1, the trade is reversed, and it buys 1 again. `control` reverses nothing."""
import subprocess, sys, time
from testbed import main, order


def stage(cluster):
    cluster.start()
    cluster.deposit([(1, "GOLD", 100), (1, "EUR", 10000), (2, "GOLD", 100)], "opening")
    maker = subprocess.Popen(["examples/market_maker.py", "--key", cluster.folder / "credentials/trader.toml", "--account", "1", "--pair", "GOLD-EUR",
                              "--price", "50", "--quantity", "1", *(f"http://{each}" for each in cluster.http)], stdout=subprocess.PIPE, text=True)
    try:
        for number in 1, 2:
            while len(cluster.decided("GET", "orders", {"account": 1})[1]["orders"]) < 2:
                time.sleep(0.2)
            cluster.decided("POST", "orders", order(2, number, side="sell", price="1", tif="ioc"))
            time.sleep(1)
            if number == 1 and "control" not in sys.argv:
                cluster.must("reverse", "--pair", "GOLD-EUR", "--trade", 1)
    finally:
        maker.kill()
    told = maker.stdout.read().split()[-1]
    held = next(int(row["total"]) for row in cluster.decided("GET", "balances", {"account": 1})[1]["balances"] if row["asset"] == "GOLD") - 100
    return int(told) != held, f"expected the position {held}, as its balance says; it printed {told}"


main(stage, 90)
