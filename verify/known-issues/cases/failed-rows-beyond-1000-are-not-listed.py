#!/usr/bin/env python3
"""`withdraw` lists only the first 1,000 rows that moved nothing, on every run, and does not say that the list is cut.

With `control` 900 rows fail.
"""
from venue import *

with scratch() as tmp:
    venue = Venue(tmp / "venue").create()
    short = 900 if CONTROL else 1200
    venue.transfer("deposit", "opening", [(n, "USD", 1 if n <= short else 100) for n in range(1, 3001)])
    done = venue.transfer("withdraw", "payout", [(n, "USD", 50) for n in range(1, 3001)], check=False)
    listed = set(re.findall(r"line (\d+): insufficient_funds", done.stdout + done.stderr))
    if not listed:
        verdict(2, "could not stage the case: " + done.said)
    verdict(int(len(listed) != short), f"expected all {short} failed rows to be listed; got {len(listed)}, and then: {done.stderr.strip().splitlines()[-1]}")
