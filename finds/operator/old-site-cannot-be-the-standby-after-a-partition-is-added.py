#!/usr/bin/python3
"""The venue moves to its standby, adds a funds partition there while it has no standby, and then makes the old site the new standby.

The promise (docs/standby.md): `standby init --out OLD` copies the venue "with as many processes of each kind", and makes the old site
the new standby. To add a partition, "add it, and make a new standby".

Right: the old site follows, or `standby init` refuses before it changes anything. With `control` no partition is added.
"""
from site_rig import *

with scratch() as top:
    witness = top / "witness"
    east = Site(top / "east").create("--witness", witness).fund(4)
    west = Site(top / "west", 1).follow(east, witness)
    west.run("standby promote")
    east.kill()
    if not CONTROL:
        west.run("partition add")
    made = west.run("standby init", "--out", east.dir, "--witness", witness, check=False)
    say("standby init exits with", made.returncode, "and says:", made.said)
    if made.returncode and not (east.dir / "before-site-1").exists():
        verdict(0, "right: it refuses, and changes nothing")
    up = east.run("up", check=False, limit=40)
    if up.returncode:
        say("the live site says:", west.standing().get("why_not_ready"), "| the standby says:", east.standing().get("why_not_ready"))
        say("its funds-0 says:", east.notes("funds-0").strip().splitlines()[-1])
        say("a deposit at the live site gets", west.deposit("wire-1", 1, 5)[0])
        again = west.run("standby init", "--out", east.dir, "--witness", witness, "--base-port", east.port, check=False)
        say("a second standby init exits with", again.returncode, "and says:", again.said)
        verdict(1, f"BUG: the new standby cannot start: {up.stderr.strip().splitlines()[-1]}")
    east.await_ready()
    verdict(0, "right: the old site is the standby")
