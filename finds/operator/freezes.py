#!/usr/bin/python3
"""Revokes, halts a pair and freezes an account of 60,000 orders, kills the live site at once, and looks at the promoted one."""
from site_rig import *
with scratch(170) as top:
    W = top / "witness"
    east = Site(top / "east").create("--witness", W).fund(4)
    west = Site(top / "west", 1).follow(east, W)
    key = east.issue("acme", "trade")
    east.send([(1, "BTC-USD", "buy", 1 + n % 9, 0.01) for n in range(60000)] + [(2, "BTC-USD", "buy", 5, 1)])
    say(east.order(3, "buy", 5, 1, key=key)[0])
    for c in ("key revoke acme", "key cancel-orders acme", "pair state ETH-USD halted", "account freeze 1"): east.run(c)
    east.kill()
    west.run("standby promote --force"); west.run("venue open")
    say("open", [r["account"] for r in west.table("orders")][:5], "frozen", west.table("account frozen"), [(r["pair"], r["state"]) for r in west.table("pair list")])
    say("revoked key", west.order(3, "buy", 5, 1, key=key)[0], "frozen", west.order(1, "buy", 5, 1), "audit", west.run("audit", check=False).returncode)
