#!/usr/bin/python3
"""The operator's folder, which runs no process, has an older copy of the archive in archive/. Later every backup in the real archive is damaged.
`audit` in the operator's folder must not pass. In the control that folder has no copy.
"""
from twosites import *

with scratch() as folder:
    live, desk = Site(folder / "live", 0).create(start=False), folder / "desk"
    live.run("pack", "127.0.0.1", "--to", desk), live.run("up")
    live.fund().trade(50), live.run("backup")
    if not CONTROL:
        subprocess.run(["cp", "-aT", live.dir / "archive", desk / "archive"])
    live.trade(50), live.run("backup"), live.run("backup")
    for file in live.dir.glob("archive/backups/*/manifest"):
        file.write_bytes(bytes(100))
    check = kestrel("restore", "--from", live.dir / "archive", check=False)
    audit = kestrel("audit", "--dir", desk, check=False)
    verdict(int(audit.returncode == 0), f"the restore's check exits with {check.returncode}, and audit with {audit.returncode}: {audit.said[-200:]}")
