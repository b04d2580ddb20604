#!/usr/bin/python3
"""A restore names two hosts' archives. The first lacks the older half of a shard's log, as that of a twin that came later would. The second is
away while the new venue copies. `kestrel archive` must go on asking for the old archive, or the venue must have all files.
In the control the second is in reach. With `middle`, the first has the log's very first file.
"""
from twosites import *

with scratch() as folder:
    old = Site(folder / "old", 0).create(segment_bytes=16384, snapshot_interval_ms=500, resume_grace_ms=0, restore_copy_bytes=1, backup_interval_ms=8000).fund()
    first, second = old.dir / "archive", folder / "second"
    for _ in range(3):
        old.trade(2000), time.sleep(1)
    old.run("backup"), old.run("down")
    shutil.copytree(first, second)
    files = sorted(first.glob("shard-0/0*.segment"))
    lacking = files["middle" in sys.argv:len(files) // 2] or unstaged("too few files")
    [file.unlink() for file in lacking]
    new = Site(folder / "new", 1)
    new.restore(first, "--archive", first, "--archive", second)
    if not CONTROL:
        second.rename(folder / "away")
    new.run("up")
    until("", lambda: "still needed" not in new.run("archive").stdout, 15)
    said = new.run("archive").said
    missing = [file for file in lacking if not list(new.dir.glob(f"archive/history-*/shard-0/{file.name}"))]
    say("audit exits with", new.run("audit", check=False).returncode)
    verdict(int(bool(missing) and "still needed" not in said), f"{len(missing)} of {len(files)} files are not copied, and archive says: {said}")
