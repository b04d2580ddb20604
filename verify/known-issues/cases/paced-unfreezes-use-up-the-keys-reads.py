#!/usr/bin/python3
"""A key well within its rate must have its reads answered.

A risk key with the default rate asks the Java library for 500 unfreezes at once. Three seconds later it reads balances 30 times, ten
a second. The library's retries of the paced unfreezes must not get those refused. The control asks for 10 unfreezes.
"""
from collections import Counter

from risk_desk import *


def scenario():
    open_venue()
    deposit([(2000, "USD", 10**6)])
    desk = Desk()
    accounts = range(1, 11 if CONTROL else 501)
    desk.freeze_gently(accounts)
    time.sleep(2)
    desk.ask("unfreeze", accounts)
    time.sleep(3)
    reads = Counter(time.sleep(0.1) or api("balances?account=2000", key="risk")["http"] for _ in range(30))
    return int(reads[429] > 0), f"the reads got {dict(reads)}"


conclude(scenario, 120)
