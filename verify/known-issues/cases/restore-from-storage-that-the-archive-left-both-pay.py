#!/usr/bin/python3
"""The archive is moved to other storage as the manual says: all of it is copied while the processes are stopped. A deposit follows.
The backup from before the move is restored, with the right archive out of its sight. It must end the old venue or stay halted. Both pay.
In the control the archive is not moved.
"""
from heirs import *

with scratch() as folder:
    old, new = Site(folder / "old", 0).create(start=False), Site(folder / "new", 1)
    link, first, second = old.dir / "archive", folder / "first-storage", folder / "second-storage"
    link.rename(first) if link.exists() else first.mkdir()
    link.symlink_to(first)
    old.run("up"), old.fund()
    say(old.run("backup").said)
    old.run("down")
    if not CONTROL:
        subprocess.run(["cp", "-a", first, second], check=True)
        link.unlink(), link.symlink_to(second)
    old.run("up")
    old.transfer("deposit", "later", [(77, "USD", 5)])
    say(new.restore(first).said)
    open_beside(new, old)
