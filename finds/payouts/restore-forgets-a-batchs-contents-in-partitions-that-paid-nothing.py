#!/usr/bin/python3
"""With two partitions, a file pays account 1. Its row for account 2, in the other partition, fails, and is paid under a new id.
An earlier backup is restored, rebooked and opened. The file is exported again, with a further row at its top, and run under its old id.
Then the original file is.

The promise: an id with other contents is refused, and moves nothing (docs/commands.md); after a restore, "a batch that is run again
gets the answers of its first run" (docs/payouts.md).

Right: the changed file moves no money, and the original gets its first answers. In the control there is no restore.
"""
from site_rig import *

FILE = [(2, "USD", 400000), (1, "USD", 100)]

with scratch() as top:
    venue = Site(top / "old").create("--witness", top / "witness", "--partitions", 2).fund(4)
    key = venue.issue("custody", "transfer")
    venue.run("backup", "--to", top / "backup")
    bid = Site.next_id
    if venue.order(2, "buy", 100, 8000)[0] != 200:
        unstaged("the bid was refused")
    say("the first run:", venue.transfer("withdraw", "monday", FILE, check=False).said)
    if venue.http("cancels", {"account": 2, "client_order_id": 99, "pair": "BTC-USD", "target_client_order_id": bid})[0] != 200:
        unstaged("the cancel was refused")
    venue.transfer("withdraw", "monday-again", FILE[:1])
    paid = venue.custody(key).paid
    if len(paid) != 2:
        unstaged(f"custody paid {paid}")
    if not CONTROL:
        venue.kill()
        venue = Site(top / "new")
        venue.restore(top / "backup", "--no-archive", "--keep-keys", "custody")
        venue.run("up")
        venue.run("venue rebook")
        venue.run("venue open")
    say("the changed file:", venue.transfer("withdraw", "monday", [(4, "USD", 7)] + FILE, check=False).said)
    say("the original:", venue.transfer("withdraw", "monday", FILE, check=False).said)
    done = venue.custody(key)
    if done.returncode:
        unstaged(f"custody failed: {done.said}")
    if done.paid:
        verdict(1, f"BUG: custody had done {paid}, and now also {done.paid}")
    verdict(0, "right: no money moved")
