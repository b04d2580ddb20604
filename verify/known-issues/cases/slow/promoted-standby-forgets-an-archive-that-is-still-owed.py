#!/usr/bin/python3
"""A venue is stopped for good, and its archive is away. A heir is restored from a backup, opens with --without-notice, and goes on trying
that archive. It gets a standby, and hands over to it as planned. The first archive comes back at its path, and is restored from. That last
venue must end the one that runs, or stay halted. Both pay: a standby is given no note of the archives that its live site still owes.
In the control the standby is not promoted.
"""
from twosites import *

with scratch(340) as folder:
    old, one, west, two = [Site(folder / name, slot) for slot, name in enumerate(("old", "one", "west", "two"))]
    archive, away = old.dir / "archive", folder / "away"
    old.create().fund().run("backup"), old.run("backup", "--to", folder / "backup"), old.run("down")
    archive.rename(away)
    one.restore(folder / "backup"), one.run("up")
    one.run("venue end-old-cluster", "--without-notice"), one.run("venue open")
    west.follow(one)
    live = one
    if not CONTROL:
        west.run("standby promote"), one.run("down")
        live = west
    until("the live site to pay", lambda: live.withdraw("first", 1, 1, limit=6)[0] == 200)
    away.rename(archive)
    say("signed:", bool(until("", lambda: list(archive.glob("heirs/*")), 10)))
    two.restore(archive), two.run("up")
    opened = two.run("venue open", check=False)
    if opened.returncode:
        verdict(0 if "restored" in opened.said or "witness" in opened.said else 2, "the last stays halted: " + opened.said)
    paid = [site.withdraw(f"all-{site.dir.name}", 20, 9 * 10**6, limit=6) for site in (two, live)]
    verdict(int(paid[1][0] == 200) if paid[0][0] == 200 else 2, f"of 10 million, the last pays 9: {paid[0]}, and the one that ran: {paid[1]}")
