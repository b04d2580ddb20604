#!/usr/bin/python3
"""A late file of the archived ledger is lost, and `backup --to` passes over that gap. The backup then loses all that precedes the gap,
its folder ledger/, as by a copy that was cut short. The check or the restore must say something that they do not say of the whole backup.
In the control a byte of that folder is flipped instead.
"""
from twosites import *

with scratch() as folder:
    live = Site(folder / "live", 0).create(segment_bytes=16384, snapshot_interval_ms=500, resume_grace_ms=0).fund()

    def trimmed():
        live.trade(2000)
        return all(min(int(f.stem) for f in log.glob("0*.segment")) > 80000 for log in live.dir.glob("data/*/log/settlement"))

    until("the ledger to be trimmed", trimmed, 60)
    live.run("down")
    sorted(live.dir.glob("archive/ledger/0*.segment"))[3].unlink()
    backup = folder / "backup"
    live.run("up"), live.run("backup", "--to", backup), live.run("down")

    def answers(name):
        runs = kestrel("restore", "--from", backup, check=False), kestrel("restore", "--drill", "--from", backup, "--dir", folder / name, check=False)
        return [(run.returncode, re.sub(r"history \d+", "", run.stderr)) for run in runs]

    whole, files = answers("one"), sorted(backup.glob("ledger/*.segment"))
    if CONTROL:
        data = files[0].read_bytes()
        files[0].write_bytes(data[:999] + bytes([data[999] ^ 16]) + data[1000:])
    else:
        shutil.rmtree(backup / "ledger")
    short = answers("two")
    verdict(int(whole == short), f"of {len(files)} files; the same answers as for the whole backup: {whole == short}; {[(code, text[:150]) for code, text in short]}")
