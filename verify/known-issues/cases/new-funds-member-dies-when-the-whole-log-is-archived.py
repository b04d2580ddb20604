#!/usr/bin/env python3
"""With archive_funds_log=1, a member of a partition that is being added dies in ArchiveTail.grow.

It needs archive/funds-1/ to exist without a file at or before the member's snapshot. In a shared archive another member
makes that so, by being a moment ahead. Here the folder is made first, so that it does not take several tries.
"""
from venue import *

with scratch() as tmp:
    venue = Venue(tmp / "venue").create(archive_funds_log=1).fund()
    venue.trade(1000)
    (venue.dir / "archive/funds-1").mkdir(parents=True)
    added = venue.run("partition add", "--timeout", 20, *(["--base-port", BASE_PORT + 30] if BASE_PORT else []), check=False)
    dead = [name for name in ("funds-3", "funds-4", "funds-5") if "NullPointerException" in venue.notes(name)]
    verdict(1 if dead else 2 * bool(added.returncode), f"expected the partition to be added; got exit code {added.returncode}, and these died: {dead}")
