#!/usr/bin/env python3
"""A restore that is given the old archive and then a renamed copy of a later history's brings back the old history, and does not say so.

A venue is restored with --until, to undo a wrong deposit. It then trades, pays a withdrawal, and is lost. The operator restores the
first backup with both archives, in the order of their age. With `control` the later one is named first.
"""
import shutil
import time
from venue import CONTROL, Venue, scratch, verdict


def dollars(venue):
    return next(row["total"] for row in venue.table("balances") if (row["account"], row["asset"]) == ("99", "USD"))


with scratch() as folder:
    old = Venue(folder / "old").create().fund()
    old.transfer("deposit", "right", [(99, "USD", 1000)])
    old.run("backup", "--to", folder / "backup")
    old.trade(20)
    time.sleep(1)
    until = int(time.time() * 1e6)
    old.transfer("deposit", "wrong", [(99, "USD", 5000)])
    old.run("down")

    second = Venue(folder / "second")
    second.restore(folder / "backup", "--until", until)
    second.run("up")
    second.run("venue open")
    second.transfer("withdraw", "paid", [(99, "USD", 1000)])
    expected = dollars(second)
    second.run("down")

    archives = [old.dir / "archive", shutil.copytree(next((second.dir / "archive").glob("history-*")), folder / "copied")]
    third = Venue(folder / "third")
    done = third.restore(folder / "backup", *[word for each in (archives[::-1] if CONTROL else archives) for word in ("--archive", each)], check=False)
    print(done.stderr, done.stdout)
    if done.returncode or "is not replayed" in done.stderr:
        verdict(0, "the restore refused, or said which history it left out")
    third.run("up")
    got = dollars(third)
    verdict(int(got != expected), f"expected account 99 to have {expected} USD, as in the later history; it has {got}")
