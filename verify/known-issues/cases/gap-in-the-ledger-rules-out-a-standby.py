#!/usr/bin/python3
"""A file of the archived ledger is lost for good, and the venue goes on, as the manual says. It must still be able to get a standby. The control loses nothing."""
from twosites import *

with scratch() as folder:
    live = Site(folder / "east", 0).create(segment_bytes=16384, snapshot_interval_ms=500, resume_grace_ms=0).fund()

    def trimmed():
        live.trade(2000)
        return all(min(int(f.stem) for f in log.glob("0*.segment")) > 0 for log in live.dir.glob("data/*/log/settlement"))

    until("the ledger to be trimmed", trimmed, 60)
    live.run("down")
    if not CONTROL:
        min((live.dir / "archive/ledger").glob("*.segment")).unlink()
    live.run("up")
    made = live.run("standby init", "--out", folder / "west", "--witness", folder / "witness", "--base-port", Site(folder / "west", 1).port, check=False)
    verdict(int(made.returncode != 0), f"standby init exits with {made.returncode}: {made.said}")
