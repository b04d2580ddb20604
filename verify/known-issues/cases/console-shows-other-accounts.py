#!/usr/bin/env python3
"""An operator's key for accounts 100-199 is refused account 0's balances, and funds tells it only of its own frozen accounts. The
console's /console/state gives it both, and the venue's total of every asset.
"""
from ways_in import *


def case(cluster):
    cluster.deposit(7777, "USD", 123456)
    cluster.cli("account", "freeze", "7777")
    desk = Http(cluster.http[0], cluster.issue("desk", "operate", "100-199"))
    desk.connection.request("GET", "/console/state", headers=desk.headers)
    state = json.loads(desk.connection.getresponse().read())
    frozen, totals = state.get("frozen", []), [asset for asset in state.get("assets", []) if asset["held"] != "0"]
    return bool(frozen or totals), f"expected nothing of accounts outside 100-199; got frozen {frozen} and assets {totals}"


reproduce(case)
