#!/usr/bin/env python3
"""A restored venue is lost again before a new backup, and is restored from the same backup and its own archive.

docs/runbooks.md says that credentials/trader.toml gets a new key. It keeps the revoked one, so `send` fails. With `control` there is one restore.
"""
from venue import *

with scratch() as tmp:
    venue = Venue(tmp / "first").create().fund()
    venue.run("backup", "--to", tmp / "backup")
    for name in ["second"] if CONTROL else ["second", "third"]:
        venue.run("down")
        archive, venue = venue.dir / "archive", Venue(tmp / name)
        venue.restore(tmp / "backup", "--archive", archive)
        venue.run("up")
        venue.run("venue open")
    sent = venue.run("send", "--file", venue.orders(5), check=False)
    verdict(int(sent.returncode != 0), f"expected a working trader key; got exit code {sent.returncode} {sent.stderr.strip()[-60:]}")
