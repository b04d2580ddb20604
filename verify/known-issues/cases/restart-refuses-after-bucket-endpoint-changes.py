#!/usr/bin/env python3
"""The runbook for a bucket's new key or endpoint ("run the command again, and restart the processes one at a time") is refused.

Once the old endpoint (or key) has stopped working, both settlement twins lack their archive until they restart, and `restart` and
`ready-to-stop` let neither go until the other has it. Needs `weed` and curl. Both endpoints are local proxies to one server.
With "control" the old endpoint still works. Segments and the scrub interval are small to save time.
"""
import json, socket, threading
from rig import *
KEY, SECRET = "made-up", "made-up-secret"

class Proxy:
    def __init__(self, port, to):
        self.server, self.to, self.open, self.url = socket.create_server(("127.0.0.1", port)), to, [], f"http://127.0.0.1:{port}"
        threading.Thread(target=self.accept, daemon=True).start()
    def accept(self):
        try:
            while True:
                near = self.server.accept()[0]
                far = socket.create_connection(("127.0.0.1", self.to))
                self.open += [near, far]
                for pair in (near, far), (far, near):
                    threading.Thread(target=self.pump, args=pair, daemon=True).start()
        except OSError:
            pass
    def pump(self, a, b):
        try:
            while data := a.recv(65536):
                b.sendall(data)
            b.shutdown(socket.SHUT_WR)
        except OSError:
            pass
    def close(self):
        for each in self.server, *self.open:
            try:
                each.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
            each.close()

def put(url):
    return subprocess.run(["curl", "-sf", "--noproxy", "*", "-m", "5", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY}:{SECRET}",
                           "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *(["-d", "x"] if url.endswith("ready") else []), url], capture_output=True).returncode == 0

def stage(c):
    if not shutil.which("weed") or not BASE_PORT:
        raise NotStaged("it needs weed and BASE_PORT")
    tmp = c.scratch
    (tmp / "s3").mkdir()
    keys = c.file("keys.json", json.dumps({"identities": [{"name": "k", "actions": ["Admin", "Read", "Write", "List"], "credentials": [{"accessKey": KEY, "secretKey": SECRET}]}]}))
    listen = range(BASE_PORT + 90, BASE_PORT + 98)
    options = [f"-{part}.{kind}=" for part in ("master", "volume", "filer", "s3") for kind in ("port.grpc", "port")]
    c.children.append(subprocess.Popen([shutil.which("weed"), "server", "-s3", f"-s3.config={keys}", f"-dir={tmp}/s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
        "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0",
        "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock", *(o + str(p) for o, p in zip(options, listen))],
        cwd=tmp / "s3", env={}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    direct = f"http://127.0.0.1:{listen[-1]}"
    wait_for("the bucket", lambda: (put(f"{direct}/ledgers"), put(f"{direct}/ledgers/ready"))[1], 90)
    old, new = Proxy(BASE_PORT + 88, listen[-1]), Proxy(BASE_PORT + 89, listen[-1])
    def point_at(proxy):
        c.must("archive", "--endpoint", proxy.url, "--bucket", "ledgers", "--access-key", KEY, "--secret-file", c.file("secret", SECRET))
    c.must("init", "--test", "--shards", 2, "--pairs", c.file("pairs.csv", PAIRS), *ports(0),
           *(w for s in ("own_cores=0", "segment_bytes=16384", "snapshot_interval_ms=1000", "scrub_interval_ms=3000") for w in ("--set", s)))
    point_at(old)
    c.must("up")
    c.fund()
    c.must("send", "--file", c.orders(3000, 6000))
    wait_for("the ledger to be archived", lambda: all(s["log_start"] > 0 for (_, n), s in copies(c).items() if n == "settlement"))
    if "control" not in sys.argv:
        old.close()
    time.sleep(20)
    point_at(new)
    tries = [c.run("restart", twin, "--timeout", 25) for twin in ("settlement-0", "settlement-1")]
    show(c)
    return any(t.returncode for t in tries), "expected both twins to restart; got " + " / ".join(f"{t.returncode}: {t.said}" for t in tries)

main(stage, 400)
