#!/usr/bin/env python3
"""A flipped bit near the end of a log is repaired, and then written back by the next append.

DirectFile keeps the file's last 4 KiB block in memory, as it read it from disk, and writes it again with every append.
A repair goes through another descriptor, so the next append undoes it, after the process has said that its log is whole.
"""

import time

from rig import main, wait_for

MEMBER = "funds-2"


def log_end(cluster):
    return cluster.processes()[MEMBER]["services"][0]["log_end"]


def stage(cluster):
    # The check after a start must take longer than the election, as it does with a log of ordinary size.
    cluster.start(snapshot_interval_ms=2000, scrub_bytes_per_second=1 << 20)
    cluster.must("send", "--file", cluster.orders(60_000, rate=33_000))
    while not 100 < log_end(cluster) % 4096 < 3000:
        cluster.must("send", "--file", cluster.orders(4))
    time.sleep(6)
    end = log_end(cluster)
    cluster.must("down")
    segment = next((cluster.dir / "data" / MEMBER / "log" / "funds-0").glob("*.segment"))
    offset = 64 + end - 12
    with open(segment, "r+b") as file:
        file.seek(offset)
        good = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([good ^ 1]))
    settings = cluster.dir / "cluster.toml"
    settings.write_text("".join(line for line in settings.read_text().splitlines(True) if "snapshot_interval_ms" not in line))

    cluster.must("up")
    wait_for("the repair", lambda: "is whole again" in cluster.notes(MEMBER), 30)
    repaired = segment.read_bytes()[offset] == good
    cluster.must("send", "--file", cluster.orders(1))
    time.sleep(1)
    kept = segment.read_bytes()[offset] == good
    audit = cluster.run("audit")
    print((audit.stdout + audit.stderr).strip()[-500:])
    return not kept, (f"expected the repaired byte to stay; it was {'right' if repaired else 'wrong'} when {MEMBER} said that its "
                      f"log was whole again, and {'right' if kept else 'wrong'} after one more trade")


main(stage, 300)
