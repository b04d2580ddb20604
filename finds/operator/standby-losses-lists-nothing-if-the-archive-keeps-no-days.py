#!/usr/bin/python3
"""A venue has `archive_funds_days = 0`, and backups in its archive. It trades on for a few snapshots while its standby is away, and is
then lost. After the forced promotion, `standby losses` gets the old folder whole, with every disk and the archive.

The promise (docs/standby.md): "`losses` lists every request that the old site committed and the new one lacks, and the trades that
followed". It needs only the old site's archive and `data/`.

Right: it lists the 60 requests and 30 trades. With `control` the archive keeps the default 30 days.
"""
from site_rig import *

with scratch() as top:
    witness = top / "witness"
    days = 30 if CONTROL else 0
    east = Site(top / "east").create("--witness", witness, archive_funds_days=days, funds_segment_bytes=65536, snapshot_interval_ms=1000).fund()
    east.trade(3000)
    west = Site(top / "west", 1).follow(east, witness)
    for _ in range(2):
        east.trade(2000)
        east.run("backup")
    time.sleep(1)
    west.kill()
    for _ in range(3):
        east.trade(10)
        time.sleep(1.5)
    east.kill()
    west.run("up")
    west.run("standby promote --force")
    losses = west.run("standby losses", "--old", east.dir, check=False)
    found = losses.stdout.count("\nrequest,"), losses.stdout.count("\ntrade,")
    if found != (60, 30):
        verdict(1, f"BUG: it lists {found[0]} of 60 requests and {found[1]} of 30 trades, exits with {losses.returncode}, and says: {losses.stderr.strip()}")
    verdict(0, "right: every lost request and trade is listed")
