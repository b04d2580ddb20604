#!/usr/bin/env python3
"""Release 0.2.0 lists a pair whose fee rounds up to the buyer's whole purchase. This release refuses such a listing, but opens that folder
without a word and goes on charging so.
"""

import os

from testbed import NotStaged, main, order, release_020


def stage(cluster):
    old = release_020(cluster.scratch)
    files = ["--assets", cluster.file("assets.csv", "asset,decimals\nACME,0\nEUR,6\n"),
             "--pairs", cluster.file("pairs.csv", "pair,base,quote,tick_size,lot_size,maker_fee_bps,taker_fee_bps\nACME-EUR,ACME,EUR,1,1,0,5\n")]
    ports = ["--base-port", os.environ["BASE_PORT"]] if "BASE_PORT" in os.environ else []
    for words in (["up", "--shards", "2", *files, *ports], ["down"]):
        if old(*words, "--dir", cluster.folder).returncode:
            raise NotStaged(f"0.2.0 could not run {words[0]}")
    runs = [cluster.run("up"), cluster.run("status"), cluster.run("pair", "list")]
    cluster.discover()
    cluster.deposit([(1, "ACME", 10), (2, "EUR", 1000)], "opening")
    cluster.decided("POST", "orders", order(1, 1, "sell", "500", pair="ACME-EUR"))
    status, _ = cluster.decided("POST", "orders", order(2, 1, "buy", "500", pair="ACME-EUR"))
    held = {row["asset"]: row["total"] for row in cluster.decided("GET", "balances", {"account": 2})[1]["balances"]}
    runs.append(cluster.run("audit"))
    warned = any("overcharg" in run.stdout + run.stderr for run in runs)
    return status == 200 and held.get("ACME", "0") == "0", (
        f"expected a refusal, or one share for 500 EUR; got HTTP {status} and balances {held}; warned by up, status, pair list or audit: {warned}")


main(stage, 900)
