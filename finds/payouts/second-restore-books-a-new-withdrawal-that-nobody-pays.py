#!/usr/bin/python3
"""A site and its witness are lost. The operator restores, runs `venue witness NEW --force`, takes the backup that the manual asks for,
and opens. Later that backup is restored, with the witness intact. Before the venue opens, a new withdrawal is sent with the venue's key.

The promise (docs/payouts.md): booking by hand works "only if the venue has no witness or was given one since the restore. Otherwise
withdrawals are refused until it opens".

Right: the withdrawal is refused, and its rerun after `venue open` is paid. In the control the backup is taken after `venue open`.
"""
from site_rig import *

with scratch() as top:
    old = Site(top / "old").create("--witness", top / "witness").fund(2)
    key = old.issue("custody", "transfer")
    old.run("backup", "--to", top / "backup")
    old.kill()
    shutil.rmtree(top / "witness")

    second = Site(top / "second")
    second.restore(top / "backup", "--no-archive", "--keep-keys", "custody")
    second.run("up")
    second.run("venue witness", top / "new-witness", "--force", "--epoch", 10)
    if CONTROL:
        second.run("venue open")
    second.run("backup", "--to", top / "backup-2")
    second.run("venue open")
    second.kill()

    third = Site(top / "third")
    third.restore(top / "backup-2", "--no-archive", "--keep-keys", "custody")
    third.run("up")
    third.run("venue rebook")
    say("before the venue opens:", third.withdraw("wire-1", 1, 700))
    third.run("venue open")
    say("the retry once it is open:", third.withdraw("wire-1", 1, 700))
    done = third.custody(key)
    left = next(row["total"] for row in third.http("balances?account=1")[1]["balances"] if row["asset"] == "USD")
    if VERBOSE:
        print(third.run("ledger", check=False).stdout, third.run("statement", "--account", 1, check=False).stdout)
    if done.returncode or left != "999300":
        unstaged(f"account 1 has {left} USD; {done.said}")
    if len(done.paid) != 1:
        verdict(1, f"BUG: account 1 was debited 700 USD, and custody paid {done.paid}")
    verdict(0, "right: debited once and paid once")
