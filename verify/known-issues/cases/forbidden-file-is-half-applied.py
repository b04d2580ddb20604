#!/usr/bin/env python3
"""A file of transfers with one account outside its key is answered `forbidden`, after part of it has moved money.

The message does not say so. The operator takes the row out; the id is then `batch_mismatch`, and a new id pays the rest twice.
`partitions` shows it with a file of two rows. With `control` the key covers every row.
"""
import sys
from venue import *
from decimal import Decimal

with scratch() as tmp:
    two = "partitions" in sys.argv
    venue = Venue(tmp / "venue").create(*(["--partitions", 2] if two else []))
    venue.run("key issue", "custodian", "--access", "transfer", "--accounts", "100-299" if CONTROL else "100-199")
    key = venue.dir / "credentials/keys/custodian.toml"

    def deposit(batch, rows):
        file = venue.file("d.csv", "account,asset,amount\n" + "".join(f"{account},USD,1\n" for account in rows))
        return venue.run("deposit", "--file", file, "--batch", batch, "--key", key, check=False)

    def held():
        return sum(Decimal(row["total"]) for row in venue.table("balances"))

    good = [100] if two else [100 + n % 100 for n in range(5000)]
    first = deposit("monday", good + [201])
    moved = held()
    if first.returncode == 0:
        verdict(int(moved != len(good) + 1), f"the file was applied, and {moved} USD moved")
    if "forbidden" not in first.stderr:
        verdict(2, "could not stage the case: " + first.said)
    if moved == 0:
        verdict(0, "the forbidden file moved nothing")
    again = deposit("monday", good)
    deposit("monday-corrected", good)
    verdict(1, f"expected a forbidden file to move nothing; it moved {moved} USD, and said only: {first.stderr.strip().splitlines()[-1]}\n"
               f"the corrected file under the same id: {again.stderr.strip().splitlines()[-1]}\n"
               f"under a new id: the accounts hold {held()} USD for {len(good)} USD of deposits")
