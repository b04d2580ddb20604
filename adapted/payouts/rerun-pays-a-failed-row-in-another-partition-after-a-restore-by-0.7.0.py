#!/usr/bin/python3
"""Under release 0.7.0, with two partitions, a file pays account 1. Its row for account 2, in the other partition, fails, and is paid
under a new id. 0.7.0 restores an earlier backup, rebooks and opens. The venue is upgraded and finalized, and the file is run again.
It needs KESTREL_0_7_0, the launcher of that release.

The promise (docs/payouts.md): if 0.7.0 "paid from a batch, every withdrawal of that batch which was not paid fails as `too_old`".

Right: the rerun moves no money. In the control the venue has one partition.
"""
from site_rig import *

FILE = [(2, "USD", 400000), (1, "USD", 100)]

with scratch() as top:
    if not EARLIER:
        unstaged("KESTREL_0_7_0 is not set")
    venue = Site(top / "old", launcher=EARLIER).create("--witness", top / "witness", "--partitions", 1 if CONTROL else 2).fund(4)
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
    venue.kill()
    venue = Site(top / "new", launcher=EARLIER)
    venue.restore(top / "backup", "--no-archive", "--keep-keys", "custody")
    for command in "up", "venue rebook", "venue open", "down":
        venue.run(command)
    venue.launcher = None
    venue.run("up")
    venue.run("upgrade finalize")
    say("the rerun:", venue.transfer("withdraw", "monday", FILE, check=False).said)
    done = venue.custody(key)
    if done.returncode:
        unstaged(f"custody failed: {done.said}")
    if done.paid:
        verdict(1, f"BUG: custody had done {paid}, and after the rerun also {done.paid}")
    verdict(0, "right: the rerun moved no money")
