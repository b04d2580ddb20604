#!/usr/bin/python3
"""An early file of the ledger is lost with the index, and the venue trades on. `trades --from` finds what follows the gap, but
`history --from` and `ledger --from` fail for the same period, and after a restart /v1/trades answers 200 without that period's trades.
In the control only the index is lost.
"""
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from archived_venue import *


def market_trades(venue):
    key = tomllib.loads((venue.dir / "credentials/operator.toml").read_text())
    url = f"{venue.processes()['gateway-0']['endpoints']['http']}/v1/trades?pair=BTC-USD"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {key['id']}:{key['secret']}"})
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20))["trades"]


with scratch() as folder:
    venue = Venue(folder / "venue").create("--matching", 2, "--gateways", 1, **SMALL).fund()
    venue.trade(8000, rate=2800), time.sleep(3)
    since = int(time.time() * 1e6)
    venue.trade(40, rate=2000), venue.run("down")
    shutil.rmtree(venue.dir / "archive/ledger-index")
    if not CONTROL:
        sorted((venue.dir / "archive/ledger").glob("*.segment"))[1].unlink()
    venue.run("up", check=False)
    trade = venue.table("trades", "--from", since)[0]
    commands = ("ledger",), ("history", "--account", trade["taker_account"], "--order", trade["taker_order"])
    with ThreadPoolExecutor() as pool:
        runs = pool.map(lambda command: venue.run(*command, "--from", since, check=False, limit=50), commands)
        failed = {command[0]: done.said[-200:] for command, done in zip(commands, runs) if done.returncode}
    if not market_trades(venue):
        failed["/v1/trades"] = "200, with no trades"
    verdict(int(bool(failed)), f"expected what follows the gap to be found; failed: {failed}")
