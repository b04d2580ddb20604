#!/usr/bin/env python3
"""An unquoted decimal comma, in a row that leaves out its last cell, is read as a whole amount and a code.

The file has a column of branch codes after the amounts. One row has 12,50 and no code. With `control` that amount is quoted.
"""
from venue import CONTROL, Venue, scratch, verdict

with scratch() as folder:
    venue = Venue(folder / "k").create("--matching", 2, "--gateways", 1)
    amount = '"12,50"' if CONTROL else "12,50"
    file = venue.file("deposits.csv", f"account,asset,amount,branch\n1,USD,5,100\n2,USD,{amount}\n")
    done = venue.run("deposit", "--file", file, "--batch", "opening", check=False)
    held = sum(float(row["total"]) for row in venue.table("balances") if row["account"] == "2")
    verdict(int(done.returncode == 0 and held != 12.5), f"expected a refusal, or 12.5; got exit {done.returncode}, and {held}")
