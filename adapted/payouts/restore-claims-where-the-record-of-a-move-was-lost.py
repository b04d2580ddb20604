#!/usr/bin/python3
"""After a backup, the payout log is moved to another witness, where a withdrawal is paid. The old place is kept, as the manual asks,
but loses one file: the record of the move, which is not the log's last. The backup is then restored beside the running venue.

The promise (docs/payouts.md): if the witness "lacks a record, and has later ones", no claim goes through, and a running venue puts
the record back. "Two venues never both pay, and a restore learns of every payout that it undid."

Right: the claim is declined, or it learns of the payout and halts the old venue. In the control no file is lost.
"""
from site_rig import *

with scratch() as top:
    old = Site(top / "old").create("--witness", top / "witness").fund(2)
    key = old.issue("custody", "transfer")
    old.run("backup", "--to", top / "backup")
    old.run("venue witness", top / "next-witness")
    if old.withdraw("wire-1", 1, 10**6)[0] != 200:
        unstaged("the first withdrawal was refused")
    paid = old.custody(key).paid
    if not CONTROL:
        max((top / "witness").rglob("*.record"), key=lambda file: int(file.stem)).unlink()

    new = Site(top / "new", 1)
    new.restore(top / "backup", "--no-archive", "--keep-keys", "custody")
    new.run("up")
    if (claim := new.run("venue rebook", check=False)).returncode:
        verdict(0, f"right: {claim.said}")
    new.run("venue open")
    time.sleep(3)
    say("the retry at the restored venue:", new.withdraw("wire-1", 1, 10**6))
    say("a new withdrawal at the old venue:", late := old.withdraw("wire-2", 2, 5))
    paid += new.custody(key).paid
    if len(paid) > 1 or late[0] == 200:
        verdict(1, f"BUG: custody did {paid}, and the old venue answered a new withdrawal with {late[0]}")
    verdict(0, "right: paid once, and the old venue has stopped")
