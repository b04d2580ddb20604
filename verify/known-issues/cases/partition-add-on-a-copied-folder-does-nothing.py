#!/usr/bin/env python3
"""The runbook copies the folder to the new hosts while `partition add` waits, and the file `adding-partition` goes along.

The next `partition add` on such a host reports success, and adds nothing.
"""
from venue import *

with scratch() as tmp:
    venue = Venue(tmp / "venue").create().fund()
    port = lambda offset: ["--base-port", str(BASE_PORT + offset)] if BASE_PORT else []
    first = subprocess.Popen([KESTREL, "partition", "add", "--dir", venue.dir, *port(30)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while "funds-5" not in (venue.dir / "cluster.toml").read_text():
        time.sleep(0.01)
    shutil.copytree(venue.dir, tmp / "new-host", ignore=shutil.ignore_patterns("data", "run", "archive", "*.new"))
    if first.wait():
        verdict(2, "could not stage the case: the first partition was not added")
    second = Venue(tmp / "new-host").run("partition add", *port(40), check=False)
    added = sum(row["kind"] == "add_partition" for row in venue.table("operations"))
    verdict(int(second.returncode == 0 and added < 2), f"expected a second partition to be added; got {added} added, exit code {second.returncode} and: {second.stdout.strip()}")
