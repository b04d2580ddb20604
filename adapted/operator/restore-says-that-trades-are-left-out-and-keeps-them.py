#!/usr/bin/python3
"""Partition 1 of two is down, and partition 0's accounts trade on for some seconds. Then the site dies, the order log's members a
moment before the rest, and the venue is restored from its archive.

The promise (docs/runbooks.md): a restore "keeps the partitions' later entries, unless they may rest on lost results, and says which it
did", and "whatever followed the time that `restore` printed is undone".

Right: if `restore` says that the entries after some time are left out, the restored ledger has no trade from well after that time.
With `control` partition 1 runs to the end.
"""
import threading
from datetime import datetime
from site_rig import *

with scratch() as top:
    old = Site(top / "old").create("--witness", top / "witness", "--partitions", 2).fund(4)
    old.trade(1)
    old.run("backup")
    if not CONTROL:
        old.kill("funds-3", "funds-4", "funds-5")
    running = True

    def trade():
        while running:
            old.order(2, "sell", 100, 1, limit=2)
            old.order(4, "buy", 100, 1, limit=2)

    trader = threading.Thread(target=trade, daemon=True)
    trader.start()
    time.sleep(10)
    old.kill("order-0", "order-1", "order-2")
    time.sleep(2)
    old.kill()
    running = False
    trader.join()

    new = Site(top / "new")
    done = new.restore(old.dir / "archive")
    claims = re.findall(r"(the archive of \S+ ends at (\S+), and other partitions have later entries[^\n]*?are left out)", done.stderr)
    if not claims and not CONTROL:
        say(done.stderr)
    new.run("up")
    times = [int(row["time_us"]) / 1e6 for row in new.table("trades")]
    for sentence, end in claims:
        # The sentence now names the time up to which the other partitions are kept.
        named = re.search(r"Those up to (\S+) are kept", sentence)
        cut = datetime.fromisoformat(named[1] if named else end).timestamp()
        kept = [at - cut for at in times if at > cut + 3]
        if kept:
            verdict(1, f"BUG: restore says `{sentence}`, and the restored ledger has {sum(at > cut for at in times)} trades from up to {max(kept):.1f} s after that")
    verdict(0, "right: what restore says is left out is left out")
