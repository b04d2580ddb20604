#!/usr/bin/env python3
"""While settlement is stopped, `unsettled` is 0 for money that the ledger lacks, and that money can be withdrawn.

Account 1 spends its 100 settled EUR, and then earns 100 EUR from a sale. Funds nets the two, so the proceeds pass as settled. Account 3
gets a deposit, which is never counted as unsettled. No money is lost, since the ledger later takes all in order.

With `control`, account 1 only earns, and there is no deposit: the proceeds are rightly unsettled, and their withdrawal is rejected.
"""

import sys

from testbed import NotStaged, main, order

CONTROL = "control" in sys.argv


def stage(cluster):
    cluster.start()
    cluster.deposit([(1, "GOLD", 1), (2, "TIN", 1), (2, "EUR", 100)] + ([] if CONTROL else [(1, "EUR", 100)]), "opening")
    cluster.must("trades")
    cluster.pause(*(p["name"] for p in cluster.processes() if p["role"] == "settlement"))
    spending = [] if CONTROL else [order(2, 1, "sell", "100", pair="TIN-EUR"), order(1, 1, "buy", "100", pair="TIN-EUR")]
    for each in spending + [order(2, 2, "buy", "100"), order(1, 2, "sell", "100")]:
        if cluster.decided("POST", "orders", each)[0] != 200:
            raise NotStaged(f"{each} was not taken")

    def move(path, account):
        return cluster.decided("POST", path, {"reference": f"{path}-{account}", "account": account, "asset": "EUR", "amount": "100"},
                               key=cluster.key("operator"))[0]

    proceeds, deposited = move("withdrawals", 1), "no deposit"
    if not CONTROL:
        move("deposits", 3)
        deposited = cluster.decided("GET", "balances", {"account": 3})[1]["balances"][0]["unsettled"]
    return proceeds == 200 or deposited == "0", (
        f"expected 422 for withdrawing proceeds, and 100 unsettled for a deposit, while settlement is stopped; got {proceeds}, and {deposited}")


main(stage, 180)
