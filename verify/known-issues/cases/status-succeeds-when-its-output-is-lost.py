#!/usr/bin/env python3
"""`status --json` and `targets` exit with 0 when their output cannot be written, as on a full disk."""
from venue import *

with scratch() as tmp, open("/dev/full", "w") as full:
    venue = Venue(tmp / "venue").create()
    codes = {command: subprocess.run([KESTREL, *command.split(), "--dir", venue.dir], stdout=full, stderr=subprocess.DEVNULL).returncode
             for command in ("status --json", "targets")}
    verdict(int(0 in codes.values()), f"expected both to fail; got the exit codes {codes}")
