#!/usr/bin/env python3
"""With two partitions, an asset that comes in through one and goes out through the other can soon never be deposited again.

docs/files.md: "All accounts together can hold ... 9.2 million of one with 12 [decimals]". Funds bounds each partition's deposits less
its own withdrawals, for the venue's whole life, and a trade does not move that count. Here the venue never holds over a million.
"""

from bench_venue import main

LOT = "1000000"


def stage(venue):
    venue.start("COIN,12\nUSD,6\n", "COIN-USD,COIN,USD,0.01,1,0,0\n", "--partitions", 2)
    venue.deposit("opening", "1,USD,100000000\n")
    bank, trader = venue.api("operator"), venue.api()
    for day in range(1, 11):
        status, answer = bank.call("deposits", reference=f"in-{day}", account=2, asset="COIN", amount=LOT)
        if status != 200:
            held = [line for line in venue.must("balances").splitlines() if ",COIN," in line]
            return True, f"expected deposit {day} of {LOT} COIN to be taken, as the venue holds none ({held}); got {status} {answer['error']}"
        for account, side in ((2, "sell"), (1, "buy")):
            trader.must("orders", account=account, client_order_id=day, pair="COIN-USD", side=side, price="1", quantity=LOT)
        bank.must("withdrawals", reference=f"out-{day}", account=1, asset="COIN", amount=LOT)
    return False, "expected ten deposits to be taken, and they were"


main(stage, 240)
