"""A venue that release 0.4.0 starts, and this checkout takes over."""
import os
import subprocess
from pathlib import Path

from venue import Venue, kestrel, verdict

COMMIT = "3f75e8fb"


def earlier_venue(folder, **settings):
    """Uses the release that is built in $RELEASES/0.4.0, or else builds it from this repository's history."""
    root = Path(os.environ.get("RELEASES", folder)) / "0.4.0"
    if not root.exists():
        sources = subprocess.run(["git", "archive", COMMIT], capture_output=True)
        if sources.returncode:
            verdict(2, "could not stage the case: this checkout lacks release 0.4.0")
        root.mkdir(parents=True)
        subprocess.run(["tar", "-x", "-C", root], input=sources.stdout, check=True)
    launcher = str(root / "kestrel")
    kestrel("--help", launcher=launcher, limit=240)
    return Venue(folder / "k", launcher).create("--matching", 2, "--gateways", 1, **settings)


def upgrade(venue):
    venue.run("down")
    venue.launcher = None
    venue.run("up")
