#!/usr/bin/python3
"""A venue is stopped for good, and its bucket is away. A heir is restored from a backup, opens with --without-notice, and goes on trying
the bucket. It is then restored in its turn from its own archive. The bucket comes back, and is restored from. That last
venue must end the one that runs, or stay halted. Both pay: a backup in the archive drops the note of a bucket.
In the control the heir's backup is taken with --to. It needs `weed` (SeaweedFS) and curl on the PATH.
"""
import atexit

from twosites import *

KEY, SECRET = "made-up", "made-up-secret"


class Server:
    """A SeaweedFS on loopback, with one bucket."""

    def __init__(self, folder, first_port):
        self.dir, self.ports = folder, range(first_port, first_port + 8)
        self.endpoint = f"http://127.0.0.1:{self.ports[-1]}"
        folder.mkdir()
        (folder / "secret").write_text(SECRET)
        (folder / "keys.json").write_text(json.dumps({"identities": [
            {"name": "k", "actions": ["Admin", "Read", "Write", "List"], "credentials": [{"accessKey": KEY, "secretKey": SECRET}]}]}))
        options = [f"-{part}.{kind}=" for part in ("master", "volume", "filer", "s3") for kind in ("port.grpc", "port")]
        self.process = subprocess.Popen(
            [shutil.which("weed") or unstaged("there is no weed on the PATH"), "server", "-s3", "-s3.config=keys.json", f"-dir={folder}",
             "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64",
             "-volume.max=32", "-volume.minFreeSpace=0", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
             *(option + str(port) for option, port in zip(options, self.ports))],
            cwd=folder, env={}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        atexit.register(self.process.kill)
        until("the bucket", lambda: (self.call("ledgers", "-X", "PUT"), self.call("ledgers/ready", "-X", "PUT", "-d", "x"))[1] is not None, 60)

    def call(self, path, *args):
        done = subprocess.run(["curl", "-sf", "--noproxy", "*", "-m", "5", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY}:{SECRET}",
                               "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *args, f"{self.endpoint}/{path}"], capture_output=True)
        return None if done.returncode else done.stdout

    def keys(self):
        return re.findall("<Key>(.*?)</Key>", (self.call("ledgers?list-type=2") or b"").decode())


class Way:
    """The network to a server. While it is cut, connections are closed at once."""

    def __init__(self, server, port):
        self.open, self.sockets, self.delay, self.endpoint = True, [], 0, f"http://127.0.0.1:{port}"
        threading.Thread(target=self.serve, args=(socket.create_server(("127.0.0.1", port)), server.ports[-1]), daemon=True).start()

    serve, pump, drop, cut, mend = Line.serve, Line.pump, Line.drop, Line.cut, Line.mend


with scratch(340) as folder:
    server = Server(folder / "s3", BASE_PORT + 30)
    way = Way(server, BASE_PORT + 40)
    old, one, heir, two = [Site(folder / name, slot) for slot, name in enumerate(("old", "one", "heir", "two"))]
    old.create(start=False).run("archive", "--endpoint", way.endpoint, "--bucket", "ledgers", "--access-key", KEY, "--secret-file", server.dir / "secret")
    old.run("up"), old.fund().run("backup"), old.run("backup", "--to", folder / "backup"), old.run("down")
    way.cut()
    one.restore(folder / "backup", "--no-archive"), one.run("up")
    one.run("venue end-old-cluster", "--without-notice"), one.run("venue open")
    one.run("backup", *(["--to", folder / "second"] if CONTROL else [])), one.run("down")
    say(heir.restore(folder / "second" if CONTROL else one.dir / "archive").said)
    heir.run("up"), heir.run("venue open")
    way.mend()
    say("signed:", bool(until("", lambda: [key for key in server.keys() if "/heirs/" in key], 15)))
    two.restore(old.dir / "credentials/archive.toml"), two.run("up")
    opened = two.run("venue open", check=False)
    if opened.returncode:
        verdict(0 if "restored" in opened.said else 2, "the last stays halted: " + opened.said)
    paid = [site.withdraw(f"all-{site.dir.name}", 20, 9 * 10**6, limit=6) for site in (two, heir)]
    verdict(int(paid[1][0] == 200) if paid[0][0] == 200 else 2, f"of 10 million, the last pays 9: {paid[0]}, and the one that ran: {paid[1]}")
