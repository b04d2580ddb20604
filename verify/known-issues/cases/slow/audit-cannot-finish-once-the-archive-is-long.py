#!/usr/bin/env python3
"""The audit notes which snapshots exist, then has the whole archive verified, and only then fetches them. Once reading the
archive takes longer than a snapshot is kept, all four tries fail on a sound venue, for as long as trading goes on.

To save hours of traffic, snapshots come every 3 s and the small archive is made to take 10 s to read. The same audit under the
same traffic passes first, with the archive at full speed. Needs gcc."""
from programs import library
from venue import *

with scratch(480) as folder:
    os.environ.update(LD_PRELOAD=library("slow-archive.c", folder), ARCHIVE_IS_SLOW=str(folder / "slow"), ARCHIVE_BYTES_PER_SECOND="100000")
    venue = Venue(folder / "k").create(segment_bytes=256 << 10, snapshot_interval_ms=3000, failure_timeout_ms=1000).fund()
    del os.environ["LD_PRELOAD"]
    venue.trade(25000)
    traffic = subprocess.Popen([KESTREL, "send", "--dir", venue.dir, "--file", venue.orders(4000, rate=20)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        time.sleep(8)
        venue.run("audit")
        (folder / "slow").touch()
        audit = venue.run("audit", check=False, limit=360)
        (folder / "slow").unlink()
    finally:
        traffic.kill()
    lines = [line for line in audit.stderr.splitlines() if line.startswith(("audit:", "kestrel:"))]
    print(*lines, sep="\n")
    verdict(0 if audit.returncode == 0 else 1 if "could not finish" in audit.stderr else 2, f"expected 'audit passed'; got '{(lines or ['it'])[-1] if audit.returncode else 'audit passed'}'")
