#!/usr/bin/python3
"""Each host has its own archive. Both twins of a shard are moved, one after the other, and ready-to-stop then
says yes to each old process. With the old hosts gone, the closed orders of before the moves must still be listed.
A small record is copied in a moment. So the new hosts have too little room to archive, in place of a record that takes hours to copy.

With `control`, the new hosts have room.
"""
import shutil
import sys
import time

sys.dont_write_bytecode = True
from member_rig import main, need, say, spread, NotStaged

ORDERS = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"


def stage(scratch, control):
    k, hosts = spread(scratch, {f"matching-{n}": f"127.0.0.{11 + n}/{'abcd'[n]}" for n in range(4)}, "--matching", 4, "--gateways", 1,
                      shards=1, segment_bytes=16384, funds_segment_bytes=16384, failure_timeout_ms=2000, snapshot_interval_ms=1000, resume_grace_ms=0)
    homes = dict(zip((f"matching-{n}" for n in range(4)), hosts.values()))
    k.fund(4)
    rows = (f"{n * 500},{3 if n >= 200 else 1},new,{n + 1},GOLD-EUR,buy,limit,ioc,10,1,\n" for n in range(6000))
    k.must("send", "--file", k.file("orders.csv", ORDERS + "".join(rows)))
    old = [name for name, p in k.status().items() if p["role"] == "matching" and p["shards"]]
    new = [name for name in homes if name not in old]

    for name in () if control else new:
        homes[name].stop(name)
        file = homes[name].path / "cluster.toml"
        file.write_text(file.read_text().replace("[tuning]\n", f"[tuning]\ndisk_reserve_bytes = {shutil.disk_usage(scratch).free // 2}\n"))
        homes[name].node(name)

    def closed():
        done = k.run("orders", "--closed", "--account", 1)
        return done.returncode, max(0, len(done.stdout.splitlines()) - 1), done.stderr.strip()[-300:]

    def is_trimmed(log):
        return min(int(f.stem) for f in log.glob("[0-9]*.segment")) > 0

    logs = [*scratch.glob("*/data/*/log/shard-0"), *scratch.glob("*/data/*/log/funds-0")]
    need(lambda: k.trades(account=3, price=1) and all(map(is_trimmed, logs)), 50, "the twins to archive and trim", 0.5)
    before = closed()
    if before[:2] != (0, 200):
        raise NotStaged(f"before the moves: {before}")
    need(lambda: all(homes[name].is_well(name) for name in new), 30, "the new hosts")
    for source, target in zip(old, new):
        k.must("shard", "move", 0, "--from", source, "--to", target)
        say(f"moved from {source} to {target}")
    for name, asked in [(name, k.begin("ready-to-stop", name)) for name in old]:
        if asked.wait():
            raise NotStaged(asked.stdout.read())
        say(asked.stdout.read().strip())
        homes[name].stop(name)
    after = closed()
    audit = k.run("audit")
    history = k.run("history", "--account", 1, "--order", 1)
    say("audit:", audit.returncode, audit.stdout[-900:], audit.stderr[-300:])
    say("history:", history.returncode, history.stdout, history.stderr)
    say("http:", str(k.call("GET", "orders/closed", {"account": 1}))[:300])
    say("feed:", str(k.call("GET", "orders/feed", {"since": 1}, key="operator"))[:400])
    say("after the audit:", closed())
    return after[:2] != before[:2], f"orders --closed listed {before[1]} orders before the moves, and {after[1]} after, with exit {after[0]} ({after[2]}); audit exits with {audit.returncode}"


main(stage, 240)
