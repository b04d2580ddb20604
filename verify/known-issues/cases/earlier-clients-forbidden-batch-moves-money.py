#!/usr/bin/env python3
"""With the Java client of 0.4.0, a batch that is answered `forbidden` has moved part of its money.

That release's `deposit` sends 5,000 rows, of which the last is outside its key. With `control` this checkout's sends them.
"""
import shutil

from earlier import earlier_venue, upgrade
from venue import CONTROL, Venue, scratch, verdict

with scratch(340) as folder:
    venue = earlier_venue(folder)
    venue.run("key issue", "bank", "--access", "transfer", "--accounts", "1-4999")
    desk = Venue(shutil.copytree(venue.dir, folder / "desk", ignore=shutil.ignore_patterns("data", "run", "archive")),
                 None if CONTROL else venue.launcher)
    upgrade(venue)

    rows = desk.file("rows.csv", "account,asset,amount\n" + "".join(f"{account},USD,1\n" for account in range(1, 5001)))
    sent = desk.run("deposit", "--file", rows, "--batch", "wires", "--key", desk.dir / "credentials/keys/bank.toml", check=False)
    if "forbidden" not in sent.said:
        verdict(2, f"could not stage the case: {sent.said}")
    credited = [row for row in venue.table("balances") if row["account"] != "0"]
    verdict(int(bool(credited)), f"expected a forbidden batch to move nothing; it credited {len(credited)} accounts")
