#!/usr/bin/env python3
"""Deposits above the header are skipped as titles, with no notice, if their amounts have spaces for thousands.

With `control` the same amounts have no space, and the file is refused.
"""
from venue import *

with scratch() as tmp:
    venue = Venue(tmp / "venue").create()
    text = "101;USD;1 250,00\n102;USD;20 000,00\naccount;asset;amount\n103;USD;3 000,50\n"
    done = venue.run("deposit", "--file", venue.file("d.csv", text.replace(" ", "") if CONTROL else text), "--batch", "monday", check=False)
    paid = sorted(row["account"] for row in venue.table("balances") if row["total"] != "0")
    verdict(int(paid not in ([], ["101", "102", "103"])), f"expected the file to be refused; got exit code {done.returncode}, {done.stdout.strip()!r}, and money for accounts {paid}")
