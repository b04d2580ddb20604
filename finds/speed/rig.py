"""A small cluster of separate processes, on loopback. Run under `ns`, from the product's root."""
import csv, io, json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time, tomllib, urllib.request
from pathlib import Path
sys.dont_write_bytecode = True
os.environ["KESTREL_NO_WARM_UP"] = "1"
NEW, OLD = str(Path("kestrel").resolve()), os.environ.get("KESTREL_0_7_0", "/work/team/v070/kestrel")
T0 = time.time()
def say(*w): print(f"{time.time() - T0:6.1f}", *w, flush=True)
class NotStaged(Exception): pass
class Cluster:
    def __init__(self, partitions=1, maker=NEW, launcher=lambda name: NEW, gateways=2, keep=False, **settings):
        os.makedirs("/tmp/tester1", exist_ok=True)
        self.folder = Path(tempfile.mkdtemp(prefix="rig", dir="/tmp/tester1")); self.dir = self.folder / "k"
        self.maker, self.launcher, self.running, self.paused, self.slow, self.keep, self.others = maker, launcher, {}, set(), set(), keep, []
        self.duty = (0.003, 0.045)
        (self.folder / "pairs.csv").write_text("pair,base,quote,tick_size,lot_size\nA-Q,A,Q,1,1\nB-Q,B,Q,1,1\n")
        (self.folder / "assets.csv").write_text("asset,decimals\nA,0\nB,0\nQ,0\n")
        sets = [w for k, v in (dict(own_cores=0, failure_timeout_ms=800) | settings).items() for w in ("--set", f"{k}={v}")]
        (self.folder / "witness").mkdir()
        self.tool("init", "--test", "--no-tls", "--shards", 2, "--partitions", partitions, "--gateways", gateways, "--base-port", 23000, "--witness", self.folder / "witness",
                  "--pairs", self.folder / "pairs.csv", "--assets", self.folder / "assets.csv", *sets)
        self.processes = {p["name"]: p for p in tomllib.loads((self.dir / "cluster.toml").read_text())["process"]}
    def __enter__(self):
        try:
            for name in self.processes: self.start(name)
            self.settle()
            self.gateways = [dict(client=p["client_address"]) | p["endpoints"] for p in self.status() if p["name"].startswith("gateway")]
        except BaseException:
            self.__exit__(); raise
        threading.Thread(target=self.throttle, daemon=True).start()
        return self
    def __exit__(self, *_):
        self.slow = set()
        for child in [*self.running.values(), *self.others]: child.kill()
        for child in self.running.values(): child.wait()
        if self.keep: shutil.rmtree(self.dir / "data", ignore_errors=True); shutil.rmtree(self.dir / "archive", ignore_errors=True); say("kept", self.folder)
        else: shutil.rmtree(self.folder, ignore_errors=True)
    def throttle(self):
        """A slow machine, by signals."""
        while True:
            names = list(self.slow)
            for n in names: self.poke(n, signal.SIGSTOP)
            time.sleep(self.duty[1])
            for n in names:
                if n not in self.paused: self.poke(n, signal.SIGCONT)
            time.sleep(self.duty[0])
    def poke(self, name, sign):
        if child := self.running.get(name): child.send_signal(sign)
    def tool(self, *words, by=None, check=True, timeout=150):
        done = subprocess.run([by or self.maker, *map(str, words), "--dir", self.dir], capture_output=True, text=True, timeout=timeout)
        if check and done.returncode: raise NotStaged(f"{words}: {done.stdout[-500:]} {done.stderr[-500:]}")
        return done.stdout if check else done
    def table(self, *words): return list(csv.DictReader(io.StringIO(self.tool(*words))))
    def status(self): return json.loads(self.tool("status", "--json", check=False).stdout or '{"processes":[]}')["processes"]
    def settle(self, seconds=90):
        end = time.time() + seconds
        while self.tool("status", check=False).returncode:
            if time.time() > end: raise NotStaged("not live: " + self.tool("status", check=False).stdout)
            time.sleep(0.5)
    def start(self, name):
        notes = open(self.folder / f"{name}.notes", "a")
        self.running[name] = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", self.launcher(name), "node", "--dir", self.dir, name], stdin=subprocess.DEVNULL, stdout=notes, stderr=notes)
    def kill(self, name, sign=signal.SIGKILL):
        child = self.running[name]; child.send_signal(sign); child.wait(); del self.running[name]
    def pause(self, name): self.paused.add(name); self.poke(name, signal.SIGSTOP)
    def resume(self, name): self.paused.discard(name); self.poke(name, signal.SIGCONT)
    def members(self, partition=None): return [n for n, p in self.processes.items() if p["role"] == "funds" and partition in (None, p.get("partition", 0))]
    def key(self, name, accounts="all"):
        self.tool("key", "issue", name, "--access", "trade", "--accounts", accounts, "--rate", 0, "--open-orders", 0)
        return name, tomllib.loads((self.dir / f"credentials/keys/{name}.toml").read_text())["secret"]
    def fund(self, accounts):
        (self.folder / "d.csv").write_text("account,asset,amount\n" + "".join(f"{a},{s},1000000000000\n" for a in accounts for s in "ABQ"))
        self.tool("deposit", "--file", self.folder / "d.csv", "--batch", "first")
    def address(self, gateway, door):
        host, port = self.gateways[gateway][door].split("//")[-1].split(":"); return host, int(port)
def conclude(scenario):
    try: right, text = scenario()
    except NotStaged as e: print("NOT STAGED:", e); sys.exit(2)
    print("RIGHT:" if right else "BUG:", text); sys.exit(0 if right else 1)

class Fix:
    """A plain FIX session."""
    def __init__(self, c, key, firm, gateway=0, more=()):
        self.s, self.firm, self.seq, self.got, self.closed = socket.create_connection(c.address(gateway, "fix")), firm, 0, [], False
        self.s.setsockopt(6, 1, 1); self.lock = threading.RLock()
        threading.Thread(target=self.read, daemon=True).start()
        self.send("A", {98: 0, 108: 30, 553: key[0], 554: key[1]} | dict(more))
        if not self.wait(lambda m: m["35"] == "A", 10): raise NotStaged(f"no Logon: {self.got}")
    def bytes(self, kind, fields):
        self.seq += 1; stamp = time.strftime("%Y%m%d-%H:%M:%S", time.gmtime()) + ".%03d" % (time.time() % 1 * 1000)
        body = "".join(f"{t}={v}\x01" for t, v in ({35: kind, 49: self.firm, 56: "KESTREL", 34: self.seq, 52: stamp} | fields | ({60: stamp} if kind in "DFGq" else {})).items())
        text = f"8=FIX.4.4\x019={len(body)}\x01{body}".encode("latin-1")
        return text + b"10=%03d\x01" % (sum(text) % 256)
    def send(self, kind, fields):
        with self.lock: self.s.sendall(self.bytes(kind, fields))
    def read(self):
        buf = b""
        try:
            while data := self.s.recv(1 << 16):
                buf += data
                while (at := buf.find(b"\x0110=")) >= 0 and len(buf) >= at + 8:
                    m = dict(f.split("=", 1) for f in buf[:at].decode("latin-1").split("\x01")); buf = buf[at + 8:]; m["t"] = time.time(); self.got.append(m)
                    if m["35"] == "1": self.send("0", {112: m["112"]})
        except OSError: pass
        self.closed = True
    def wait(self, test, seconds):
        end, at = time.time() + seconds, 0
        while time.time() < end:
            for m in self.got[at:]:
                at += 1
                if test(m): return m
            time.sleep(0.005)
def order(name, account, price=10): return {11: name, 1: account, 55: "A-Q", 54: 1, 38: 1, 40: 2, 44: price}
def api(c, key, path, body=None, gateway=0, seconds=12):
    request = urllib.request.Request("http://%s:%d/v1/%s" % (*c.address(gateway, "http"), path), body and json.dumps(body).encode(), {"Authorization": "Bearer " + ":".join(key)})
    try: return json.loads(urllib.request.urlopen(request, timeout=seconds).read())
    except urllib.error.HTTPError as e: return json.loads(e.read())
