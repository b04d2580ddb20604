#!/usr/bin/env python3
"""While one shard is down, a few withdrawals that wait for it keep every other account's deposits from being answered.

Transfers are decided one at a time. A withdrawal that is short, of an account with an order on the dead shard, holds the line for
2 s, fails as results_pending, and is sent again by the gateway's client, for 60 s. Its sender repeats it after each 504, as
docs/http.md says to, which adds one more copy to the line each time. STUCK is the number of such withdrawals (default 2).
"""

import os
import threading
import time

from bench_venue import NotStaged, main

STUCK, SECONDS = int(os.environ.get("STUCK", 2)), 55


def stage(venue):
    venue.start("GOLD,6\nTIN,6\nEUR,6\n", "GOLD-EUR,GOLD,EUR,0.01,1,0,0\nTIN-EUR,TIN,EUR,0.01,1,0,0\n", "--matching", 4)
    customers = range(1, STUCK + 1)
    venue.deposit("opening", "".join(f"{account},EUR,100\n" for account in customers))
    trader, bank = venue.api(), venue.api("operator")
    for account in customers:
        trader.must("orders", account=account, client_order_id=1, pair="TIN-EUR", side="buy", price="10", quantity="10")
    twins = [p["name"] for p in venue.processes() if "shard-1" in str(p.get("services"))]
    if len(twins) != 2:
        raise NotStaged(f"shard 1 is on {twins}")
    venue.pause(twins)
    time.sleep(3)
    end = time.monotonic() + SECONDS

    def withdraw(account):
        own = venue.api("operator")
        while time.monotonic() < end and own.call(
                "withdrawals", reference=f"out-{account}", account=account, asset="EUR", amount="100")[0] not in (200, 409, 422):
            time.sleep(0.1)

    for account in customers:
        trader.must("cancels", account=account, client_order_id=2, pair="TIN-EUR", target_client_order_id=1)
        threading.Thread(daemon=True, target=withdraw, args=(account,)).start()
    answers, number = [], 1
    while time.monotonic() < end - 10:
        began = time.monotonic()
        status, _ = bank.call("deposits", reference=f"in-{number}", account=1000, asset="GOLD", amount="1")
        answers.append(f"{status} after {time.monotonic() - began:.1f} s")
        number += status == 200
    failed = [answer for answer in answers if not answer.startswith("200")]
    return bool(failed), f"expected every deposit of an unrelated account to get 200; got {', '.join(answers[-10:])}"


main(stage, 240)
