#!/usr/bin/python3
"""A venue on one machine has the witness that `init` makes. Its folder and the witness are saved with tar while it is down. It then pays out
all of an account's 700. Later both folders are deleted and unpacked again from the tar file, and the account withdraws 700 once more.

Promise (docs/payouts.md; D373): that witness is bound to its inode, and a copy of it counts as lost.
Right: the second withdrawal is not confirmed.
The trigger is that the file system gives the unpacked folder the deleted one's inode number, as ext4 usually does.
With `control`, the old witness is moved aside and not deleted, so the number is another.
"""
import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
from rig import CONTROL, NotStaged, Venue, main, transfer


def make_with_number(path, inode):
    """On a quiet ext4 the first new folder gets the number. On a busy one, lower numbers that are free come first."""
    for n in range(20000):
        spare = path.with_name(f"spare-{n}")
        spare.mkdir()
        if spare.stat().st_ino == inode:
            return spare.rename(path)
    raise NotStaged("the file system did not use the inode number again")


def case(folder):
    home = folder / "home"
    home.mkdir()
    venue = Venue(home / "venue").create()
    witness = home / "venue-witness"
    venue.ask("deposits", transfer("in", 700))
    venue.run("down")
    inode = witness.stat().st_ino
    subprocess.run(["tar", "-cSf", folder / "night.tar", "-C", home, "venue-witness", "venue"], check=True)

    venue.up()
    first = venue.ask("withdrawals", transfer("first", 700))
    venue.run("down")

    if CONTROL:
        witness.rename(folder / "old-witness")
    else:
        # Emptying the folder keeps its inode number for certain, which a busy disk does not give back.
        for child in witness.iterdir():
            shutil.rmtree(child) if child.is_dir() else child.unlink()
        assert witness.stat().st_ino == inode
    shutil.rmtree(venue.dir)
    subprocess.run(["tar", "-xf", folder / "night.tar", "-C", home], check=True)

    venue.up()
    status, second = venue.insist("withdrawals", transfer("second", 700), seconds=8)
    if status == 200:
        return True, f"the copy passed for the witness, and the same 700 were confirmed twice, with the epochs {first['epoch']} and {second['epoch']}"
    return False, f"the second withdrawal got {status} {second.get('error')}"


main(case)
