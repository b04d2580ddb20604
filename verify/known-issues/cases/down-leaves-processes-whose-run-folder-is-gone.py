#!/usr/bin/env python3
"""With the cluster's run/ deleted, `down` succeeds, and leaves every process running."""
from venue import *

with scratch() as tmp:
    venue = Venue(tmp / "venue").create()
    pids = [p["pid"] for p in venue.processes().values()]
    (venue.dir / "run").rename(tmp / "run")
    down = venue.run("down", check=False)
    left = sum(map(alive, pids))
    shutil.rmtree(venue.dir / "run", ignore_errors=True)
    (tmp / "run").rename(venue.dir / "run")
    verdict(int(down.returncode == 0 and left > 0), f"expected no process to be left, or a failure; got {left} of {len(pids)}, and exit code {down.returncode}")
