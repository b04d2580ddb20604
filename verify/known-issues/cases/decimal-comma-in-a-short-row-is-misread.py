#!/usr/bin/env python3
"""In a comma-separated file whose rows leave out their last, ignored cell, the amount `12,50` is read as 12 with the note 50.

With `control` the header has no such column, and the file is refused.
"""
from venue import *

with scratch() as tmp:
    venue = Venue(tmp / "venue").create()
    text = "account,asset,amount" + ("" if CONTROL else ",note") + "\n102,USD,12,50\n103,USD,7\n"
    done = venue.run("deposit", "--file", venue.file("d.csv", text), "--batch", "monday", check=False)
    paid = {row["account"]: row["total"] for row in venue.table("balances") if row["total"] != "0"}
    verdict(int(bool(paid)), f"expected the file to be refused; got exit code {done.returncode}, and the balances {paid}")
