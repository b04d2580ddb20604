#!/usr/bin/python3
"""A venue trades, takes two backups and stops. Its archive has a sound copy, as another host's folder would be. One byte of the funds log
is then damaged in the archive itself, in the part that the backups leave to it. The restore is given both folders.

Promise (docs/runbooks.md): `--from` takes an archive for its latest backup, and `--archive` may be repeated for several hosts' folders.
Right: the restore takes what the first folder lacks from the second, as it does when the backup's own folder is named.
With `control`, nothing is damaged.
"""
import shutil
import sys

sys.dont_write_bytecode = True
from rig import CONTROL, NotStaged, Venue, kestrel, main, say, until


def case(folder):
    venue = Venue(folder / "k").create("--gateways", 1, "--matching", 2, funds_segment_bytes=4096).fund()
    venue.trade(600, 300)
    archive, copy = venue.dir / "archive", folder / "copy"
    until("the funds log to be archived", lambda: len(list(archive.glob("funds-0/*.segment"))) > 6)
    venue.run("backup")
    venue.run("backup")
    venue.run("down")
    shutil.copytree(archive, copy)
    latest = max(archive.glob("backups/*/manifest")).parent
    file = sorted(archive.glob("funds-0/*.segment"))[-4]
    if list(latest.rglob(f"funds-0/{file.name}")):
        raise NotStaged("the backup has that file itself")
    if not CONTROL:
        damaged = bytearray(file.read_bytes())
        damaged[len(damaged) // 2] ^= 1
        file.write_bytes(damaged)

    def restore(source, target, *args):
        done = kestrel("restore", "--from", source, "--dir", folder / target, "--base-port", venue.port + 50, *args, check=False)
        say("restore --from", source.relative_to(folder), args[0], "...", "gave", done.returncode, done.said.replace(f"{folder}/", ""))
        return done.returncode == 0

    both = ("--archive", archive, "--archive", copy)
    if not restore(latest, "by-name", *both):
        raise NotStaged("the backup cannot be restored by its own name")
    restore(latest, "alone", "--no-archive")
    if restore(archive, "latest", *both):
        return False, "the archive's latest backup was restored"
    return True, "the restore calls every backup damaged, and asks for the archive that it was given"


main(case)
