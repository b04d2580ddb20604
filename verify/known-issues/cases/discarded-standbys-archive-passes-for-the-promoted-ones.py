#!/usr/bin/python3
"""A standby is made, and discarded with `detach --for-good`. A second is made, and promoted in a planned switch. Its backup is restored while
its archive is out of the new site's reach, with the discarded standby's named by --archive. It must stay halted. In the control none is named.
"""
from heirs import *

with scratch() as folder:
    east, first, second, new = Site(folder / "east", 0).create().fund(), Site(folder / "first", 1), Site(folder / "second", 2), Site(folder / "new", 3)
    first.follow(east)
    east.run("standby detach", "--for-good"), first.kill()
    second.follow(east)
    second.run("standby promote"), east.kill()
    say("sites:", [tomllib.loads((s.dir / "cluster.toml").read_text()).get("site") for s in (first, second)])
    second.run("backup")
    shutil.copytree(second.dir / "archive", folder / "copy", ignore=shutil.ignore_patterns(".look-*"))
    say(new.restore(folder / "copy", "--archive", folder / "copy", *([] if CONTROL else ["--archive", first.dir / "archive"])).said)
    open_beside(new, second)
