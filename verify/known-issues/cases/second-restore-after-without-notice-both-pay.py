#!/usr/bin/python3
"""A stopped venue is restored. Its archive is then away, and the heir opens with --without-notice. The archive comes back at its path, and is
restored again. The second heir must end the first or stay halted. Both pay. In the control the archive is never away.
"""
from heirs import *

with scratch() as folder:
    old, one, two = Site(folder / "old", 0).create().fund(), Site(folder / "one", 1), Site(folder / "two", 2)
    old.run("backup"), old.run("down")
    archive = old.dir / "archive"
    one.restore(archive), one.run("up")
    if not CONTROL:
        archive.rename(folder / "away")
    say(one.run("venue end-old-cluster", "--without-notice").said)
    one.run("venue open")
    if not CONTROL:
        shutil.rmtree(archive, ignore_errors=True)
        (folder / "away").rename(archive)
    say(two.restore(archive).said)
    open_beside(two, one)
