#!/usr/bin/env python3
"""`archive` uploads the funds log's growing file as it is then, and its second run skips that name.

Following docs/archive.md to its end, where the folder is deleted once `audit` passes, leaves a gap after the last backup.
It needs `weed` (SeaweedFS, as in .ci/run) and curl on the PATH.
"""
import socket
from venue import *

KEY, SECRET = "made-up", "made-up-secret"


def free_ports(count):
    if BASE_PORT:
        return list(range(BASE_PORT + 90, BASE_PORT + 90 + count))
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    found = [each.getsockname()[1] for each in sockets]
    for each in sockets:
        each.close()
    return found


def put(url):
    return subprocess.run(["curl", "-sf", "--noproxy", "*", "-m", "5", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY}:{SECRET}",
                           "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *(["-d", "x"] if url.endswith("ready") else []), url], capture_output=True).returncode == 0


if not shutil.which("weed"):
    verdict(2, "could not stage the case: there is no weed on the PATH")
with scratch(400) as tmp:
    (tmp / "s3").mkdir()
    (tmp / "secret").write_text(SECRET)
    (tmp / "keys.json").write_text(json.dumps({"identities": [{"name": "k", "actions": ["Admin", "Read", "Write", "List"], "credentials": [{"accessKey": KEY, "secretKey": SECRET}]}]}))
    listen = free_ports(8)
    options = [f"-{part}.{kind}=" for part in ("master", "volume", "filer", "s3") for kind in ("port.grpc", "port")]
    server = subprocess.Popen([shutil.which("weed"), "server", "-s3", f"-s3.config={tmp}/keys.json", f"-dir={tmp}/s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
                               "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0",
                               "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock", *(o + str(p) for o, p in zip(options, listen))],
                              cwd=tmp / "s3", env={}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        endpoint = f"http://127.0.0.1:{listen[-1]}"
        while not (put(f"{endpoint}/ledgers"), put(f"{endpoint}/ledgers/ready"))[1]:
            time.sleep(0.5)
        venue = Venue(tmp / "venue").create(funds_segment_bytes=262144, snapshot_interval_ms=2000).fund()
        venue.run("backup", "--to", tmp / "backup")
        venue.trade(6000)
        time.sleep(2)
        venue.run("archive", "--endpoint", endpoint, "--bucket", "ledgers", "--access-key", KEY, "--secret-file", tmp / "secret")
        venue.trade(12000, rate=4000)
        time.sleep(3)
        venue.run("restart", limit=200)
        venue.run("archive")
        audit = venue.run("audit", check=False)
        venue.run("down")
        check = kestrel("restore", "--from", tmp / "backup", "--archive", venue.dir / "credentials/archive.toml")
        verdict(int(audit.returncode == 0 and "later entries" in check.stderr),
                f"expected the bucket to hold all that the folder does, or a failed audit; got audit's exit code {audit.returncode} and: {check.stderr.strip().splitlines()[-1]}")
    finally:
        server.kill()
        server.wait()
