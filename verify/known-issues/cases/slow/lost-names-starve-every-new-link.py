#!/usr/bin/env python3
"""Once two lost machines' names get no answer from DNS, a funds member that restarts on a sound machine is never live again.

Each process resolves names on one thread, in the order asked. A link that is not open in 3 s is dialled again, and queues another
look-up. Two names that each take the resolver's 10 s keep that queue growing, so the leader's look-ups of live machines all come too late.
Here the lost machines hold one matching and one settlement process, and a funds follower restarts 45 s later.
It needs root, for a network and a resolv.conf of its own.
With "control" the same machines are lost, and DNS still answers for them.
"""
import socket
import subprocess
import sys
import threading
import time
import tomllib

from programs import enter_namespaces
from rig import PAIRS, main, ports

HOSTS, silent = ["a", "b", "c", "d", "e"], set()


def serve_names(server):
    while True:
        question, asker = server.recvfrom(512)
        end, host = question.index(0, 12) + 5, question[13:13 + question[12]].decode()
        if host not in silent:
            known = host in HOSTS and question[end - 3] == 1
            record = b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4" + bytes([127, 0, 0, 10 + HOSTS.index(host)]) if known else b""
            server.sendto(question[:2] + b"\x81\x80\0\1\0" + bytes([known]) + bytes(4) + question[12:end] + record, asker)


def stage(cluster):
    def is_live(name):
        try:
            with socket.create_connection(metrics[name], 2) as link:
                link.sendall(b"GET /ready HTTP/1.1\r\nHost: x\r\n\r\n")
                return b" 200" in link.recv(20)
        except OSError:
            return False

    subprocess.run(["mount", "--bind", cluster.file("resolv.conf", "nameserver 127.0.0.1\n"), "/etc/resolv.conf"], check=True)
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))
    threading.Thread(target=serve_names, args=[server], daemon=True).start()
    cluster.must("init", "--shards", 2, "--pairs", cluster.file("pairs.csv", PAIRS), "--no-tls", "--set", "own_cores=0", *ports(0),
                 "--hosts", "a.test,b.test,c.test", "--host", "matching-0=d.test", "--host", "settlement-1=e.test")
    listed = tomllib.loads((cluster.dir / "cluster.toml").read_text())["process"]
    metrics = {p["name"]: (f"127.0.0.{10 + HOSTS.index(p['metrics'][0])}", int(p["metrics"].split(":")[1])) for p in listed}
    cluster.must("up")
    cluster.fund()
    follower = next(name for name, p in cluster.processes().items() if p["role"] == "funds" and not p["leader"])
    cluster.kill("matching-0", "settlement-1")
    if "control" not in sys.argv:
        silent.update("de")
    time.sleep(45)
    before = len(cluster.notes(follower))
    cluster.kill(follower)
    cluster.node(follower)
    began = time.monotonic()
    while not is_live(follower) and time.monotonic() - began < 90:
        time.sleep(0.5)
    print(*cluster.notes(follower)[before:].splitlines()[-4:], sep="\n")
    back, took = is_live(follower), time.monotonic() - began
    silent.clear()
    return not back, f"expected {follower} to be live within seconds of its restart; it was {'' if back else 'not '}live after {took:.0f} s"


enter_namespaces()
main(stage, 400)
