#!/usr/bin/python3
"""After a backup, 200 withdrawals are paid. One of the latest records in the witness loses its contents, and is left as an empty file.
Ten seconds later the payout log is moved. Then the backup is restored, with both places kept.

The promise (docs/payouts.md): if the witness is damaged, "no claim, promotion or move goes through", and "a running venue notices
within seconds ... and puts the record back".

Right: the record is put back, or the move is declined. In the control the file is deleted instead.
"""
from site_rig import *

with scratch() as top:
    old = Site(top / "old").create("--witness", top / "witness").fund(2)
    old.run("backup", "--to", top / "backup")
    for n in range(200):
        if old.withdraw(f"wire-{n}", 1, 1)[0] != 200:
            unstaged("a withdrawal was refused")
    time.sleep(8)
    for n in range(200, 205):
        old.withdraw(f"wire-{n}", 1, 1)
    record = sorted((top / "witness").rglob("*.record"), key=lambda file: int(file.stem))[-3]
    record.unlink() if CONTROL else record.write_bytes(b"")
    if until("", lambda: record.exists() and record.stat().st_size, 10):
        verdict(0, "right: the record was put back")
    if (move := old.run("venue witness", top / "next-witness", check=False)).returncode or record.stat().st_size:
        verdict(0, f"right: {move.said}")
    old.kill()
    new = Site(top / "new")
    new.restore(top / "backup", "--no-archive")
    new.run("up")
    verdict(1, f"BUG: the record was not put back, and the move went through. A restore then says: {new.run('venue rebook', check=False).said}")
