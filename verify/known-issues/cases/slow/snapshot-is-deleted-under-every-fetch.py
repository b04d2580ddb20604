#!/usr/bin/env python3
"""While a disk is short, a twin with an empty disk never gets its twin's snapshot over a narrow link, and so the disk stays short.

Short of disk, every service snapshots twice a second and keeps two, so each file lives for under a second, or for two writings.
A fetch that takes longer loses its file midway and starts again, for ever. The fetching twin pins all of the funds log meanwhile,
which is what keeps the disk short. Orders are refused as disk_full for as long as clients keep trying.
The twins' link carries 10 Mbit/s here, so that a small book will do. With "control" the twin returns before the disk is short.
"""
import os
import random
import shutil
import socket
import sys
import threading
import time
import tomllib

from rig import BASE_PORT, ORDERS, main, wait_for

BUDGET, BYTES_PER_SECOND = 64 << 20, 1_250_000


def narrow_link(to):
    def carry(source, sink):
        try:
            while data := source.recv(32768):
                time.sleep(len(data) / BYTES_PER_SECOND)
                sink.sendall(data)
        except OSError:
            pass
        sink.close()

    def accept():
        while True:
            near, far = server.accept()[0], socket.socket()
            far.connect_ex((host, int(port)))
            for ends in (near, far), (far, near):
                threading.Thread(target=carry, args=ends, daemon=True).start()

    host, port = to.split(":")
    server = socket.create_server((host, BASE_PORT and BASE_PORT + 60))
    threading.Thread(target=accept, daemon=True).start()
    return "%s:%d" % server.getsockname()


def stage(cluster):
    def send(count, rate, tif):
        cluster.last_id += 1
        rows = "".join(f"{n * 10**6 // rate},1,new,{1 + random.getrandbits(62)},GOLD-EUR,buy,limit,{tif},{1 + n * n % 211},{1 + n * n % 17},\n" for n in range(count))
        return cluster.spawn("send", "--file", cluster.file(f"load-{cluster.last_id}.csv", ORDERS + rows))

    def used():
        return max(p["disk_bytes"] for p in cluster.processes().values() if p["role"] == "funds")

    cluster.start(disk_budget_bytes=BUDGET, funds_segment_bytes=1 << 18, segment_bytes=1 << 20, snapshot_interval_ms=8000, replace_twin_ms=600_000)
    lost, survivor = cluster.holders("shard-0")
    send(400_000, 45_000, "gtc").wait()
    wait_for("funds to trim", lambda: all(cluster.service(f"funds-{n}", "funds-0")["log_start"] > 0 for n in range(3)))
    cluster.kill(lost)
    shutil.rmtree(cluster.dir / "data" / lost)
    if "control" not in sys.argv:
        send(2_000_000, 45_000, "ioc")
        wait_for("the disk to be short", lambda: used() > BUDGET * 3 // 4, 120)
        time.sleep(3)
    send(100 * 100, 100, "ioc")

    apart = cluster.scratch / "apart"
    shutil.copytree(cluster.dir, apart, ignore=shutil.ignore_patterns("data", "archive", "run"))
    for shared in ("data", "archive", "run"):
        (cluster.dir / shared).mkdir(exist_ok=True)
        os.symlink(cluster.dir / shared, apart / shared)
    text = (apart / "cluster.toml").read_text()
    address = next(p["address"] for p in tomllib.loads(text)["process"] if p["name"] == survivor)
    (apart / "cluster.toml").write_text(text.replace(address, narrow_link(address)))
    cluster.node(lost, apart)
    began = time.monotonic()
    while "shard-0 starts afresh" not in cluster.notes(lost) and time.monotonic() - began < 60:
        time.sleep(0.5)
    got, took = "shard-0 starts afresh" in cluster.notes(lost), time.monotonic() - began
    size = max(file.stat().st_size for file in (cluster.dir / "data" / survivor / "snapshots" / "shard-0").glob("*.snapshot"))
    print(*cluster.notes(lost).splitlines()[-3:], sep="\n")
    return not got, (f"expected {lost} to copy a snapshot of {size / 1e6:.1f} MB in about {size / BYTES_PER_SECOND:.0f} s; it had "
                     f"{'it' if got else 'none'} after {took:.0f} s, with funds at {100 * used() // BUDGET}% of its budget")


main(stage, 500)
