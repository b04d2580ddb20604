#!/usr/bin/python3
"""auctions.md: no continuous trade lies further than the breaker's bps from any trade in its window. operating.md: a relisted pair keeps its protection.

The breaker is 10% in 60 s. The pair trades at 100 and 109, is relisted with a finer tick, and two orders then meet at 119, which is 19% from the first trade.
They must trip the breaker. The control leaves the relisting out.
"""
from venue import *


def scenario():
    start(partitions=1)
    deposit((1, 2))
    kestrel("pair", "protect", "X-Q", "--breaker-bps", 1000, "--breaker-window-ms", 60000, "--breaker-pause-ms", 30000)
    for id, price in enumerate((100, 109, 119), 1):
        if price == 119 and not CONTROL:
            kestrel("pair", "relist", "X-Q", "--tick-size", "0.5")
            saved("listing")
        place(1, id, "sell", price, 1)
        place(2, id, "buy", price, 1)
        status(2, id)
    trades = table("trades")
    if len(trades) == 3:
        return 1, f"trades at {[t['price'] for t in trades]} within {(int(trades[2]['time_us']) - int(trades[0]['time_us'])) / 1e6:.1f} s, with a breaker of 10% in 60 s"
    return 0, f"the breaker tripped, after trades at {[t['price'] for t in trades]}"


conclude(scenario)
