#!/usr/bin/python3
"""The standby is down, so a withdrawal is not confirmed. The ledger shows it, though a forced promotion would lose it."""
from twosites import *

with scratch() as folder:
    east = Site(folder / "east", 0).create()
    east.fund()
    west = Site(folder / "west", 1).follow(east)
    if not CONTROL:
        west.kill("funds-0", "funds-1", "funds-2")
    code, _ = east.withdraw("unconfirmed", 1, "5")
    shown = "withdraw" in east.run("ledger").stdout
    verdict(int(shown and code != 200), f"the withdrawal was answered {code}, and the ledger {'shows' if shown else 'lacks'} it")
