#!/usr/bin/python3
"""A venue's archive is lost, and a heir opens with --without-notice. Its standby runs on other machines, and gets that archive's empty storage.
The standby must follow. It is ended for good instead: the live site still owes that storage its notice, and cannot read the standby's folder.
In the control it can. It needs root.
"""
from twosites import *

if subprocess.run(["unshare", "-m", "true"]).returncode:
    unstaged("it needs root")

with scratch(300) as folder:
    old, live, standby = [Site(folder / name, slot) for slot, name in enumerate(("old", "live", "standby"))]
    storage, elsewhere = old.dir / "archive", folder / "elsewhere"
    old.create().fund().run("backup", "--to", folder / "backup"), old.run("down")
    shutil.rmtree(old.dir)
    live.restore(folder / "backup"), live.run("up"), live.run("venue end-old-cluster", "--without-notice"), live.run("venue open")
    standby.follow(live, start=False)
    old.dir.mkdir(), elsewhere.mkdir(), (standby.dir / "archive").mkdir(exist_ok=True)
    (standby.dir / "archive").rename(storage), (standby.dir / "archive").symlink_to(storage)
    # Only the standby's processes see its folder at this path.
    mount = ["unshare", "-m", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"', standby.dir, elsewhere]
    subprocess.run([*([] if CONTROL else mount), KESTREL, "up", "--dir", standby.dir if CONTROL else elsewhere], capture_output=True, timeout=60)
    try:
        until("the standby's marks", lambda: list(storage.glob("watched/*funds*")))
        ended = until("", lambda: list(storage.glob("ended/*.txt")), 15)
    finally:
        subprocess.run([*mount, KESTREL, "down", "--dir", elsewhere], capture_output=True, timeout=60)
    verdict(int(bool(ended)), f"notices in the standby's archive: {[notice.name for notice in ended or []]}")
