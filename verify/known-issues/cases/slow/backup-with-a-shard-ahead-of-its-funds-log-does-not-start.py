#!/usr/bin/env python3
"""No fault. One pair is busy and the other shard is quiet, while backups are taken. Each passes `backup` and `restore --from`.
In some, a snapshot has passed funds entries (with nothing for it) beyond the end of the backup's funds log. The first such
backup is restored with --no-archive, and started. A short snapshot interval only makes "a snapshot falls within the backup" frequent.
`control`: the traffic rests during the backups, and the last is restored. `two`: two partitions.
"""
import re, sys, threading, itertools
from testbed import *

def ahead(backup):
    """From `inspect`'s upstream positions and the manifest's ends."""
    raw, ends = (backup / "manifest").read_bytes(), []
    def varint(at):
        n = shift = 0
        while True:
            n |= (raw[at] & 127) << shift; shift += 7; at += 1
            if raw[at - 1] < 128: return n, at
    for m in re.finditer(rb"\x07funds-\d", raw):
        ends.append(varint(varint(m.end() + 1)[1] + 4)[0])
    files = [f for f in backup.glob("snapshots/*/*.snapshot") if f.parent.name.startswith(("shard", "transfers"))]
    jobs = [(f, subprocess.Popen(["./kestrel", "inspect", f], stdout=-1, text=True)) for f in files]
    found = [(f.parent.name, json.loads(re.search(r"upstream=(\[.*?\])", j.communicate()[0])[1]), ends) for f, j in jobs]
    return [x for x in found if any(a > b for a, b in zip(x[1], ends))]

def stage(c):
    c.start("--set", "snapshot_interval_ms=100", "--set", "failure_timeout_ms=500", *(["--partitions", 2] if "two" in sys.argv else []))
    c.deposit([(a, asset, 10**6) for a in range(1, 9) for asset in ("EUR", "GOLD")], "opening")
    stop, s = threading.Event(), Stream(c.http[0], c.key(), accounts="none")
    s.until(lambda m: m["type"] == "ready", 15)
    def trade():
        for n in itertools.count(1):
            if stop.is_set() or s.closed: return
            s.send(dict(op="new", **order(1 + n % 8, n, tif="ioc")))
            s.until(lambda m: False, 0.004)
    threading.Thread(target=trade, daemon=True).start(); time.sleep(2)
    if "control" in sys.argv: stop.set(); time.sleep(2)
    for n in range(1, 4 if "control" in sys.argv else 13):
        backup = c.scratch / f"backup{n}"
        done = c.run("backup", "--to", backup)
        found = done.returncode == 0 and ahead(backup)
        print("backup", n, "exit", done.returncode, "ahead:", found, done.stderr[-200:], flush=True)
        if found: break
    stop.set(); c.must("down")
    print("restore --from exits with", kestrel("restore", "--from", backup).returncode)
    r = Cluster(c.scratch, "restored"); c.others.append(r)
    r.must("restore", "--from", backup, "--no-archive")
    for attempt in 1, 2:
        try: up = r.run("up", timeout=90); print("up:", up.returncode, up.stderr[-260:])
        except subprocess.TimeoutExpired: raise NotStaged("up did not end")
        time.sleep(3)
    broken = {f.stem: re.findall(r"kestrel: broken invariant.*", f.read_text()) for f in (r.folder / "run").glob("*.out")}
    broken = {name: (len(lines), lines[0]) for name, lines in broken.items() if lines}
    return bool(broken or up.returncode), f"expected the restored venue to start; the second up exits with {up.returncode}; processes that ended: {broken}"
main(stage, 330)
