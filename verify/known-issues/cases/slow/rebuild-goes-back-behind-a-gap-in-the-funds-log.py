"""`shard rebuild` passes over the newest backup for an older snapshot, from which the archived funds log has a gap, and stalls there.

One old file of the archived funds log is damaged, and a new backup is taken, from which the log is whole. Both twins of the shards are lost
within `resume_grace_ms` of that backup. The members have not yet found the gap. The first run of the rebuild must bring the shards back.
In the control they are lost 40 s later.
"""
from archived_venue import *

with scratch() as tmp:
    venue = Venue(tmp / "venue").create("--matching", 2, "--gateways", 1, funds_segment_bytes=65536, snapshot_interval_ms=1000, failure_timeout_ms=1500).fund()
    venue.trade(10000, rate=2800)
    files = sorted((venue.dir / "archive/funds-0").glob("*.segment"))
    damaged = files[len(files) // 2]
    flip(damaged)
    bytes_then = damaged.read_bytes()
    time.sleep(20)  # The first checkpoint is then older than the grace.
    venue.run("down")  # The members would otherwise serve so short a log from memory.
    venue.run("up")
    twins = [venue.processes()[f"matching-{n}"]["pid"] for n in range(2)]
    venue.trade(2000, rate=2800)
    venue.run("backup")
    if CONTROL:
        time.sleep(40)
        venue.trade(200, rate=100)
    for pid in twins:
        os.kill(pid, signal.SIGKILL)
    until(lambda: not any(map(alive, twins)), 10, "the twins to end")
    for n in range(2):
        shutil.rmtree(venue.dir / f"data/matching-{n}")
    venue.run("up", check=False, limit=30)
    if damaged.read_bytes() != bytes_then:
        verdict(2, "could not stage the case: the file was mended")
    done = subprocess.run(["timeout", "20", KESTREL, "shard", "rebuild", "--dir", venue.dir], capture_output=True, text=True)
    said = [line for line in done.stderr.splitlines() if line.startswith("rebuilding shard")] + [f"exit code {done.returncode}"]
    verdict(int(done.returncode != 0), f"expected the shards to be rebuilt; got {said}")
