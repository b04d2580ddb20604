"""A cluster with each process in a network namespace of its own, and the faults that it is given."""
import asyncio
import os
import re
import shutil
import signal
import struct
import subprocess
import time
import tomllib
from pathlib import Path

import sites
from common import ASSETS, PAIRS, now
from wires import http

BACKGROUND_PAIRS, BACKGROUND_ACCOUNTS = 16, 20_000
NET = "10.77.0."
CHURN = dict(segment_bytes=1 << 20, shard_replay_bytes=1 << 20, funds_segment_bytes=4 << 20, snapshot_replay_bytes=4 << 20, snapshot_pinned_bytes=8 << 20,
             funds_cache_bytes=16 << 20, snapshot_interval_ms=5000, resume_grace_ms=12_000, replace_twin_ms=15_000, scrub_interval_ms=20_000, held_batches=64)


def shell(*words, text=None):
    subprocess.run(list(map(str, words)), input=text, text=True, check=True, timeout=60)


class Cluster:
    def __init__(self, folder, record, options):
        self.folder, self.dir, self.record, self.options = folder, folder / "venue", record, options
        self.launcher = str(Path(options.upgrade_from or ".").resolve() / "kestrel")
        self.launchers, self.implied = {}, {}
        self.holders, self.running, self.wanted, self.paused, self.rules, self.helpers = {}, {}, set(), set(), set(), set()
        self.environment = os.environ | {"KESTREL_NO_WARM_UP": "1"}
        if options.rate <= 100_000:
            self.environment["KESTREL_JAVA_OPTIONS"] = "-XX:ActiveProcessorCount=4"
        self.settings = dict(own_cores=0) | (CHURN if options.settings == "churn" else {}) | dict(s.split("=") for s in options.set)
        self.settings |= dict(replace_member_ms=5000) if options.heal else {}
        self.lasting, self.printed, self.witness, self.active = set(), [], None, True
        self.standby, self.switching, self.prefix, self.earlier_dirs, self.senders_dir, self.homes, self.replaced = None, False, "", [], None, {}, []
        shell("cc", "-shared", "-fPIC", Path(__file__).resolve().parent / "clock.c", "-o", folder / "clock.so", "-ldl")
        (folder / "clocks").mkdir()
        if not options.loopback:
            shell("ip", "-batch", "-", text=f"link set lo up\nlink add hub type bridge\naddr add {NET}1/24 dev hub\nlink set hub up\n")

    def new_host(self):
        number = 10 + len(self.holders)
        holder = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "unshare", "-n", "sleep", "7200"])
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        shell("ip", "-batch", "-", text=f"link add v{number} type veth peer name eth0 netns {holder.pid}\nlink set v{number} master hub up\n")
        shell("nsenter", "-t", holder.pid, "-n", "ip", "-batch", "-", text=f"link set lo up\naddr add {NET}{number}/24 dev eth0\nlink set eth0 up\n")
        self.holders[NET + str(number)] = holder
        return NET + str(number)

    async def tool(self, *words, seconds=120, directory=True):
        """Runs a command of the product. Returns its status (None after the time limit), output and errors."""
        line = [self.launcher, *map(str, words), *(["--dir", str(self.dir)] if directory else [])]
        child = await asyncio.create_subprocess_exec("setpriv", "--pdeathsig", "KILL", *line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=self.environment)
        try:
            out, err = await asyncio.wait_for(child.communicate(), seconds)
            self.printed.append((out[:2000] + err[-2000:]).decode(errors="replace"))
            return child.returncode, out.decode(), err.decode()
        except asyncio.TimeoutError:
            return None, "", f"no end after {seconds} s"
        finally:
            if child.returncode is None:
                child.kill()

    async def must(self, *words, **more):
        status, out, err = await self.tool(*words, **more)
        if status != 0:
            raise RuntimeError(f"kestrel {' '.join(map(str, words))}: {err[-600:]}")
        return out

    async def create(self, tls=False):
        (self.folder / "assets.csv").write_text("asset,decimals\n" + "".join(f"{a},4\n" for a in [*ASSETS, "G", "U"]))
        rows = [f"{name},{p[0]},{p[1]},1,1,{p[2]},{p[3]},{p[4]}\n" for name, p in PAIRS.items()] + [f"G{n}-U,G,U,1,1,0,0,1000\n" for n in range(BACKGROUND_PAIRS)]
        (self.folder / "pairs.csv").write_text("pair,base,quote,tick_size,lot_size,maker_fee_bps,taker_fee_bps,market_band_bps\n" + "".join(rows))
        words = ["init", "--assets", self.folder / "assets.csv", "--pairs", self.folder / "pairs.csv", "--shards", 4, "--partitions", self.options.partitions,
                 "--base-port", self.options.base_port, "--test", *["--no-tls"] * (not tls)]
        words += ["--gateways", 2 + self.options.side_gateway]
        self.witness = self.folder / "witness" / str(now())
        self.witness.mkdir(parents=True)
        words += ["--witness", self.witness] * self.active
        if not self.options.loopback:
            count = 8 + 3 * self.options.partitions + self.options.side_gateway + 3 * (self.options.partitions > 1 and self.active)
            words += ["--hosts", ",".join(list(self.holders)[:count] or [self.new_host() for _ in range(count)])]
        for name, value in self.settings.items():
            words += ["--set", f"{name}={value}"]
        await self.must(*words)
        self.read()
        if self.options.heal:
            self.homes[spare := self.named("spare")[0]] = home = sites.host_folder(self, "spare")
            (self.dir / "archive").mkdir(exist_ok=True)
            (home / "archive").symlink_to(self.dir / "archive")
            if (self.dir / "data" / spare).exists():
                shutil.copytree(self.dir / "data" / spare, self.data(spare))
        for name in self.processes:
            self.start(name)

    def read(self):
        self.processes = self.implied | {p["name"]: p for p in tomllib.loads((self.dir / "cluster.toml").read_text())["process"]}
        self.gateways = [self.processes[name] for name in self.named("gateway")]
        for name in self.named("order"):  # The order log's members are given the faults of a partition's.
            self.processes[name]["partition"] = "order"

    def named(self, *roles):
        return [name for name, p in self.processes.items() if p["role"] in roles]

    def members(self, partition):
        return [name for name in self.named("funds", "order") if self.processes[name]["partition"] == partition]

    def host(self, name):
        return NET + "1" if name == "clients" else self.processes[name]["address"].split(":")[0]

    def data(self, name):
        return self.homes.get(name, self.dir) / "data" / name

    def key(self, name):
        paths = [folder / "credentials" / (f"{name}.toml" if name in ("operator", "trader") else f"keys/{name}.toml") for folder in (self.dir, *self.earlier_dirs)]
        key = tomllib.loads(next(filter(Path.exists, paths), paths[0]).read_text())
        return f"{key['id']}:{key['secret']}"

    def start(self, name):
        self.wanted.add(name)
        if name in self.running:
            return
        inside = [] if self.options.loopback else ["nsenter", "-t", str(self.holders[self.host(name)].pid), "-n"]
        if not (clock := self.folder / "clocks" / name).exists():
            clock.write_bytes(bytes(8))
        environment = self.environment | dict(LD_PRELOAD=str(self.folder / "clock.so"), CLOCK_OFFSET=str(clock))
        with open(self.folder / f"{self.prefix}{name}.notes", "a") as notes:
            notes.write(f"--- started at {now()}\n")
            notes.flush()
            self.running[name] = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *inside, self.launchers.get(name, self.launcher), "node", "--dir", str(self.homes.get(name, self.dir)), name],
                                                  stdin=subprocess.DEVNULL, stdout=notes, stderr=notes, env=environment, start_new_session=True)
        self.record("fault", "start", name=name)

    async def kill(self, *names, sign=signal.SIGKILL):
        children = [(name, self.running.pop(name)) for name in names if name in self.running]
        self.wanted -= set(names)
        self.paused -= set(names)
        for name, child in children:
            if sign == signal.SIGTERM:
                self.record("fault", "stopping", name=name, active=self.active)
            child.send_signal(sign)
        for name, child in children:
            while child.poll() is None:
                await asyncio.sleep(0.01)
            self.record("fault", "killed", name=name, status=child.returncode)

    def pause(self, name):
        if name in self.running:
            self.running[name].send_signal(signal.SIGSTOP)
            self.paused.add(name)
            self.record("fault", "paused", name=name)

    def resume(self, name):
        if name in self.paused:
            self.record("fault", "resumed", name=name)
            self.paused.discard(name)
            if name in self.running:
                self.running[name].send_signal(signal.SIGCONT)

    def set_clock(self, name, seconds):
        """Moves the wall clock that this one process sees."""
        self.record("fault", "clock", name=name, seconds=seconds)
        with open(self.folder / "clocks" / name, "r+b") as file:
            file.write(struct.pack("<q", seconds))

    async def narrow(self, name, kbit):
        """Limits what a process can send. Zero ends that."""
        self.record("fault", "narrow", name=name, kbit=kbit)
        words = ["replace", "dev", "eth0", "root", "tbf", "rate", f"{kbit}kbit", "burst", "16k", "latency", "2s"] if kbit else ["del", "dev", "eth0", "root"]
        await asyncio.to_thread(shell, "nsenter", "-t", self.holders[self.host(name)].pid, "-n", "tc", "qdisc", *words)

    async def cut(self, links):
        """Drops the packets of exactly these (from, to) links and the lasting ones, inside the namespaces of the processes."""
        if self.options.loopback:
            return
        known = {*self.processes, "clients"}
        links = {link for link in set(links) | self.lasting if set(link) <= known}
        changed = {b if b != "clients" else a for a, b in links ^ self.rules} & known
        self.rules = links
        self.record("fault", "cut", links=sorted(links))

        async def apply(name):
            # After an upgrade, the order log's members share the hosts of partition 0.
            incoming = "".join(f"ip saddr {self.host(a)} drop;" for a, b in links if b != "clients" and self.host(b) == self.host(name) != self.host(a))
            outgoing = "".join(f"ip daddr {self.host(b)} drop;" for a, b in links if a == name and b == "clients")
            rules = (f"table ip cuts\ndelete table ip cuts\ntable ip cuts {{\nchain i {{ type filter hook input priority 0; {incoming} }}\n"
                     f"chain o {{ type filter hook postrouting priority 0; {outgoing} }}\n}}\n")
            await asyncio.to_thread(shell, "nsenter", "-t", self.holders[self.host(name)].pid, "-n", "nft", "-f", "-", text=rules)

        await asyncio.gather(*map(apply, changed))

    async def supervise(self):
        """Notes each process that ends by itself, and starts it again, as systemd would."""
        while True:
            await asyncio.sleep(0.2)
            for name, child in list(self.running.items()):
                if child.poll() is not None and self.running.get(name) is child and not self.switching:
                    del self.running[name]
                    notes = (self.folder / f"{self.prefix}{name}.notes").read_text(errors="replace").rsplit("--- started", 1)[1]
                    self.record("fault", "died", name=name, status=child.returncode, notes=notes[-2500:])
                    asyncio.get_running_loop().call_later(1, lambda n=name: n in self.wanted and self.start(n))

    async def metrics(self, name):
        if name not in self.running or name in self.paused:
            return {}
        status, text = await http(self.processes[name]["metrics"], "/metrics", seconds=2, raw=True)
        return {m[1]: float(m[2]) for m in re.finditer(r"^kestrel_(\S+) (\S+)$", text, re.M)} if status == 200 else {}

    async def survey(self):
        names = list(self.processes)
        return dict(zip(names, await asyncio.gather(*map(self.metrics, names))))

    @staticmethod
    def services(metrics, figure="live"):
        return {m[1]: value for key, value in metrics.items() if (m := re.match(rf'service_{figure}\{{.*service="([^"]+)"', key))}

    async def unwell(self, whole=False):
        return [name for name, m in (await self.survey()).items() if m.get("live") != 1 or whole and 0 in self.services(m, "whole").values()]

    async def settle(self, seconds, whole=False):
        """Waits until every process is live. Returns those that are not."""
        deadline = time.monotonic() + seconds
        while (names := await self.unwell(whole)) and time.monotonic() < deadline:
            await asyncio.sleep(0.4)
        return names

    async def leader(self, partition):
        for name in self.members(partition):
            if any(key.startswith("funds_leader") and value == 1 for key, value in (await self.metrics(name)).items()):
                return name

    def stop(self):
        self.wanted.clear()
        for child in [*self.running.values(), *self.helpers]:
            child.kill()
        for child in [*self.running.values(), *self.helpers]:
            child.wait()
        self.running.clear()

    def close(self):
        self.helpers |= set(self.standby.running.values()) if self.standby else set()
        self.stop()
        for pid in sites.started_by_spare(self).values():
            os.kill(pid, signal.SIGKILL)
        for holder in self.holders.values():
            holder.kill()
            holder.wait()


class Faults:
    """Episodes of faults, one after another. A disk is damaged only while every copy of every service is whole."""
    KINDS = dict(kill=4, kill_leader=3, pause=4, pause_leader=3, kill_gateway=3, pause_gateway=3, kill_all=1, kill_many=2, two_members=2, both_twins=2,
                 both_settlements=1.5, mid_recovery=2, disk=6, disk_and_laggard=4, lost_machine=1, cut_link=3, cut_leader=3, cut_one=3, cut_random=4, flap=2, cut_gateway=3, move=1.5, isolate=0.5, hand_over=1,
                 mixed=4, island=4, leader_chase=2, stop_gently=1, clock=3, narrow=2, lasting_cut=2, gateway_in_outage=2, torn_everywhere=2, roll=1, grow=1, new_machine=1.5,
                 drain_gateway=3, witness_away=2, absent_partition=2)
    ONLY_IF_NAMED = dict(torn_twins=2)

    def __init__(self, cluster, random, probes):
        self.c, self.r, self.record, self.probes = cluster, random, cluster.record, probes
        self.procedure, self.backed_up, self.wrong_clocks = None, False, {}

    def span(self):
        return 0.05 * (self.c.options.longest / 0.05) ** self.r.random() ** 0.7

    def partition(self, roles=("funds", "order")):
        return self.r.choice(sorted({self.c.processes[n]["partition"] for n in self.c.named(*roles)}, key=str))

    async def some_leader(self):
        partition = self.partition()
        return await self.c.leader(partition) or self.r.choice(self.c.members(partition))

    async def run(self, until):
        options = self.c.options
        kinds = {k: w for k, w in (self.KINDS | self.ONLY_IF_NAMED).items() if k in options.faults.split(",")} if options.faults else self.KINDS
        split_at = time.monotonic() + (until - time.monotonic()) * self.r.uniform(0.2, 0.5) if options.split else None
        if options.upgrade_from:
            await asyncio.sleep(min(10, options.seconds / 5))
            await (self.upgrade() if options.partitions > 1 else self.rolling_upgrade())
            until = max(until, time.monotonic() + options.seconds / 2)
        switch_at, self.switch_due = time.monotonic() + options.seconds * self.r.uniform(0.3, 0.5), False
        troubling = options.standby and asyncio.create_task(sites.trouble(self))
        if options.standby or options.heal:  # These change the cluster file.
            kinds = {k: w for k, w in kinds.items() if k not in ("grow", "new_machine")}
        while time.monotonic() < until or self.c.standby:
            if self.c.standby and time.monotonic() > switch_at:
                self.switch_due = True
                await asyncio.gather(troubling, self.procedure or asyncio.sleep(0))
                await sites.switch(self)
            if options.heal and not self.c.replaced and time.monotonic() > until - options.seconds * 0.85 and not self.c.lasting:
                await self.lost_member()
            if split_at and time.monotonic() > split_at and not self.busy():
                split_at = None
                self.procedure = asyncio.create_task(self.add_partition())
            elif options.restore and not self.backed_up and not split_at and not self.busy() and time.monotonic() > until - options.seconds * 0.7:
                self.procedure = asyncio.create_task(self.back_up())
            if not kinds:
                await asyncio.sleep(0.5)
                continue
            kind = self.r.choices(list(kinds), list(kinds.values()))[0]
            self.record("fault", "begin", what=kind, well=not await self.c.unwell() and not self.busy() and not self.c.lasting)
            await getattr(self, kind)()
            self.record("fault", "end", what=kind)
            if self.c.lasting and time.monotonic() > self.mend_at:
                await self.heal()
            if self.r.random() < 0.7:
                await self.c.settle(12)
            await asyncio.sleep(self.r.uniform(0.1, min(2.5, options.longest / 3)))

    def busy(self):
        return self.procedure and not self.procedure.done()

    async def down(self, names, seconds=None):
        await self.c.kill(*names)
        await asyncio.sleep(self.span() / 2 if seconds is None else seconds)
        for name in self.r.sample(names, len(names)):
            self.c.start(name)
            await asyncio.sleep(self.r.choice([0, 0, 0.5]))

    async def hold(self, names, seconds=None):
        for name in names:
            self.c.pause(name)
        await asyncio.sleep(seconds or self.span())
        for name in names:
            self.c.resume(name)

    async def sever(self, links, seconds=None):
        await self.c.cut(links)
        await asyncio.sleep(seconds or max(0.3, self.span()))
        await self.c.cut([])

    def links(self, these, those):
        way = self.r.choice(["in", "out", "both"])
        return [(a, b) for x in these for y in those if x != y for a, b in [(x, y)] * (way != "in") + [(y, x)] * (way != "out")]

    async def kill(self):
        await self.down([self.r.choice(list(self.c.processes))])

    async def kill_leader(self):
        await self.down([await self.some_leader()])

    async def kill_gateway(self):
        await self.down([self.r.choice(self.c.named("gateway"))])

    async def kill_all(self):
        await self.down(list(self.c.processes), 0.2)

    async def kill_many(self):
        await self.down(self.r.sample(list(self.c.processes), self.r.randint(2, 6)))

    async def stop_gently(self):
        name = self.r.choice([await self.some_leader(), self.r.choice(list(self.c.processes))])
        await self.c.kill(name, sign=signal.SIGTERM)
        self.c.start(name)

    async def drain_gateway(self):
        name = self.r.choice(self.c.named("gateway"))
        await self.c.kill(name, sign=signal.SIGTERM)
        await self.down([name], self.r.uniform(0, 1))

    async def witness_away(self):
        """The witness's folder is not there for a while, as when its storage is not mounted. Now and then a leader dies meanwhile."""
        if self.c.options.standby or self.busy() or not self.c.active:
            return
        self.record("fault", "witness_gone")
        away = self.c.witness.rename(self.c.witness.with_name("away"))
        try:
            await asyncio.sleep(self.r.uniform(0.3, 4))
            if self.r.random() < 0.5:
                await self.kill_leader()
        finally:
            self.record("fault", "witness_back")
            away.rename(self.c.witness)

    async def absent_partition(self):
        """A whole partition, or the order log, is paused, killed or cut off. Or a partition is cut from the order log alone, and goes on acknowledging."""
        names, seconds = self.c.members(self.partition()), self.r.uniform(0.7, max(1, self.c.options.longest / 3))
        others = self.r.choice([None, None, self.c.named("order"), self.c.named("order"), list(self.c.processes)])
        if links := self.links(names, [n for n in others or () if n not in names]):
            await self.sever(links, seconds)
        else:
            await self.r.choice([self.down, self.hold])(names, seconds)

    async def pause(self):
        await self.hold([self.r.choice(list(self.c.processes))])

    async def pause_leader(self):
        await self.hold([await self.some_leader()])

    async def pause_gateway(self):
        await self.hold([self.r.choice(self.c.named("gateway"))])

    async def two_members(self):
        await self.r.choice([self.down, self.hold])(self.r.sample(self.c.members(self.partition()), 2), self.r.uniform(0.5, self.c.options.longest / 2))

    async def holders(self, service):
        return [name for name, m in (await self.c.survey()).items() if service in self.c.services(m)]

    async def both_twins(self):
        await self.r.choice([self.down, self.hold])(await self.holders(self.r.choice(["shard-0", "shard-1", "shard-2", "transfers"])), self.r.uniform(0.5, self.c.options.longest / 2))

    async def both_settlements(self):
        well = not await self.c.unwell() and not self.busy()
        names = await self.holders("settlement")
        await self.c.kill(*names)
        if well and len(names) == 2:
            await self.probes.unsettled()
        await self.down(names, self.r.uniform(0, 4))

    async def mid_recovery(self):
        names = self.r.sample(self.c.named("funds", "order", "matching", "settlement"), self.r.randint(1, 3))
        for _ in range(self.r.randint(2, 4)):
            await self.down(names, 0.05)
            await asyncio.sleep(self.r.uniform(0.5, 2.5))

    async def leader_chase(self):
        for _ in range(self.r.randint(3, 6)):
            await self.hold([await self.some_leader()], self.r.uniform(0.1, 0.9))
            await asyncio.sleep(self.r.uniform(0, 0.4))

    async def cut_leader(self):
        leader = await self.some_leader()
        others = self.r.choice([self.c.named("funds"), self.c.named("funds", "order"), self.c.named("gateway"), self.c.named("matching", "spare"), list(self.c.processes)])
        await self.sever(self.links([leader], others))

    async def cut_link(self):
        """Cuts one process from one other, or from all of one role, until everything moves again or 15 s more have passed."""
        if self.busy() or self.c.lasting or await self.c.settle(15):
            return
        leader = await self.some_leader()
        one = self.r.choice([leader, leader, self.r.choice(self.c.named("funds")), *self.r.sample(self.c.named("gateway", "matching", "settlement"), 6)])
        others = [n for n in self.c.named(self.r.choice(["funds", "funds", "gateway", "matching", "matching", "settlement", *["order"] * bool(self.c.named("order"))])) if n != one]
        links = self.links([one], self.r.choice([others, others, others, [self.r.choice(others)], [leader if one != leader else others[0]]]))
        await self.c.cut(links)
        await asyncio.sleep(3.5)  # By then its connections have timed out.
        start, progress = now(), self.probes.w.progress
        # The manual says that a gateway which cannot reach a shard looks like a quiet market.
        quiet = "market" if set(self.c.named("gateway")) & {name for link in links for name in link} else "-"
        while (stalled := [what for what, at in progress.items() if at < start + 500_000 and not what.startswith(quiet)]) and now() < start + 15e6:
            await asyncio.sleep(0.1)
        self.record("fault", "link", links=links, leader=leader, stalled=stalled, seconds=(now() - start) / 1e6)
        await self.c.cut([])

    async def cut_one(self):
        await self.sever(self.links([self.r.choice(list(self.c.processes))], list(self.c.processes)))

    async def cut_gateway(self):
        others = self.r.choice([["clients"], self.c.named("funds"), self.c.members(self.partition()), self.c.named("matching", "spare", "settlement"), list(self.c.processes)])
        await self.sever(self.links([self.r.choice(self.c.named("gateway"))], others))

    async def island(self):
        """The leader, one gateway and some others on one side. Clients reach both sides."""
        leader = await self.some_leader()
        side = {leader, self.r.choice(self.c.named("gateway")), *self.r.sample(self.c.named("matching", "settlement"), self.r.randint(0, 3))}
        stall = [self.hold([leader], self.r.uniform(0.3, 1.8))] if self.r.random() < 0.5 else []
        await asyncio.gather(*stall, self.sever([(a, b) for a in self.c.processes for b in self.c.processes if (a in side) != (b in side)], 1 + self.span() / 2))

    def random_links(self):
        share = self.r.choice([0.05, 0.15, 0.3])
        return [(a, b) for a in self.c.processes for b in self.c.processes if a != b and self.r.random() < share]

    async def cut_random(self):
        await self.sever(self.random_links(), self.r.uniform(0.3, self.c.options.longest / 2))

    async def flap(self):
        links = self.r.choice([self.links([await self.some_leader()], list(self.c.processes)), self.random_links()])
        for _ in range(self.r.randint(4, 12)):
            await self.sever(links, self.r.uniform(0.05, 0.6))
            await asyncio.sleep(self.r.uniform(0.05, 0.6))

    async def mixed(self):
        async def late(fault):
            await asyncio.sleep(self.r.uniform(0, 1))
            await fault()

        await asyncio.gather(late(self.r.choice([self.kill_gateway, self.pause_gateway])), late(self.r.choice([self.kill_leader, self.pause_leader, self.both_twins])),
                             late(self.r.choice([self.cut_random, self.cut_leader, self.cut_gateway, self.kill])))

    async def upgrade(self):
        """The earlier release is stopped or killed under traffic, and this one is started on its folder."""
        await self.c.kill(*self.c.processes, sign=self.r.choice([signal.SIGKILL, signal.SIGTERM]))
        self.c.launcher = str(Path.cwd() / "kestrel")
        await self.down(list(self.c.processes), 0)
        for n, host in enumerate(map(self.c.host, self.c.members(0))):  # The cluster file of 0.6.0 does not list the order log's members.
            port = self.c.options.base_port - 6 + 2 * n
            self.c.implied[f"order-{n}"] = dict(name=f"order-{n}", role="order", address=f"{host}:{port}", metrics=f"{host}:{port + 1}")
        self.c.read()
        await self.down(self.c.named("order"), 0)
        self.record("fault", "upgraded", stuck=await self.c.settle(60))
        await self.activate("venue", "witness", str(self.c.witness))

    async def activate(self, *words):
        self.record("fault", "activating")
        for _ in range(5):
            status, out, err = await self.c.tool(*words)
            if status == 0 or await self.c.settle(20):
                break
        self.record("fault", "activated", status=status, text=(out + err)[-400:])
        self.c.active = status == 0

    async def rolling_upgrade(self):
        """Some processes go to this release and back, then all go forward, with kills among the two releases, and then it is finalized."""
        old, new, names = self.c.launcher, str(Path.cwd() / "kestrel"), self.r.sample(list(self.c.processes), len(self.c.processes))
        self.c.launchers = dict.fromkeys(names, old)
        for name, launcher in [*((n, new) for n in names[:6]), *((n, old) for n in names[:3]), *((n, new) for n in names[6:] + names[:3])]:
            self.c.launcher = launcher
            self.record("fault", "begin", what="roll_release", well=not await self.c.unwell())
            status, out, err = await self.c.tool("ready-to-stop", name, "--timeout", 40)
            self.record("fault", "procedure_end", words=["ready-to-stop", "in an upgrade"], status=status, text=(out + err)[-400:])
            await self.c.kill(name, sign=signal.SIGTERM)
            self.c.launchers[name] = launcher
            self.c.start(name)
            await self.c.settle(30)
            self.record("fault", "end", what="roll_release")
            if not self.c.options.faults and self.r.random() < 0.3:
                self.record("fault", "begin", what="mixed_releases", well=False)
                await self.r.choice([self.kill_leader, self.kill, self.kill_gateway, self.leader_chase])()
                await self.c.settle(30)
                self.record("fault", "end", what="mixed_releases")
        self.record("fault", "upgraded", stuck=await self.c.settle(60))
        await self.activate("upgrade", "finalize", "--witness", str(self.c.witness))

    async def heal(self):
        self.c.lasting = set()
        await self.c.cut([])

    async def lasting_cut(self):
        """One link stays cut through the faults of the next 20 to 40 s."""
        one, other = self.r.sample([await self.some_leader(), *self.c.processes], 2)
        self.c.lasting, self.mend_at = set(self.links([one], [other])), time.monotonic() + self.r.uniform(20, 40)
        await self.c.cut([])

    async def clock(self):
        """One member of a partition, or one other process, has a wrong clock from now on. The one before it is set right first."""
        name = self.r.choice([await self.some_leader(), self.r.choice(self.c.named("funds")), self.r.choice(list(self.c.processes))])
        group = self.c.processes[name].get("partition")
        if self.wrong_clocks.get(group, name) != name:
            self.c.set_clock(self.wrong_clocks[group], 0)
            await asyncio.sleep(1.5)
        self.wrong_clocks[group] = name
        # FIX compares a message's time with its gateway's clock, and allows two minutes.
        self.c.set_clock(name, self.r.choice([-1, 1]) * self.r.choice([2, 8, 90] + [4000] * (group is not None)))

    async def narrow(self):
        if not self.c.options.loopback:
            name = self.r.choice([await self.some_leader(), self.r.choice(list(self.c.processes))])
            await self.c.narrow(name, self.r.choice([200, 1000, 5000]))
            await asyncio.sleep(1 + self.span() / 2)
            await self.c.narrow(name, 0)

    async def gateway_in_outage(self):
        """A gateway starts while both twins of a service are down."""
        names = await self.holders(self.r.choice(["shard-0", "shard-1", "shard-2", "transfers"]))
        await self.c.kill(*names)
        await self.down([self.r.choice(self.c.named("gateway"))], 0)
        await self.down(names, self.r.uniform(3, 6))

    async def torn(self, victims):
        ends = {name: self.c.services(await self.c.metrics(name), "log_end_bytes") for name in victims}
        await self.c.kill(*self.c.processes)
        for name in victims:
            how = self.r.choice(["cut", "zero", "torn", "flip"])
            self.record("fault", "damage", name=name, how=how, done=await asyncio.to_thread(self.damage, self.c.data(name), how, ends[name]))
        await self.down(list(self.c.processes), 0)
        await self.c.settle(25, whole=True)

    async def torn_everywhere(self):
        """Everything is killed, and as many processes get a torn tail as leaves each service at most one."""
        if self.busy() or await self.c.settle(15, whole=True):
            return
        victims, hit = [], set()
        for name, m in self.r.sample(sorted((await self.c.survey()).items()), len(self.c.processes)):
            if (services := set(self.c.services(m))) and not services & hit:
                victims.append(name)
                hit |= services
        await self.torn(victims)

    async def torn_twins(self):
        """Both twins of a service get a torn tail, which their upstream can regenerate."""
        if not self.busy() and not await self.c.settle(15, whole=True):
            await self.torn(await self.holders(self.r.choice(["shard-0", "shard-1", "settlement"])))

    async def roll(self):
        """A part of a rolling restart, as under a supervisor."""
        for name in self.r.sample([await self.some_leader(), *self.c.processes], 3):
            if not self.busy() and (await self.c.tool("ready-to-stop", name, "--timeout", 10))[0] == 0:
                await self.c.kill(name, sign=signal.SIGTERM)
                self.c.start(name)
                await self.c.settle(20)

    async def grow(self):
        """Adds a matching process, and balances the shards."""
        async def both():
            await self.command("process", "add", "matching", "--host", self.c.new_host())
            known = set(self.c.processes)
            self.c.read()
            for name in set(self.c.processes) - known:
                self.c.start(name)
            await self.c.settle(15)
            await self.command("shard", "balance")

        if not self.busy() and not self.c.options.loopback and len(self.c.named("matching")) < 5:
            self.procedure = asyncio.create_task(both())

    async def new_machine(self):
        """A machine is lost with its disk, and its process is given another."""
        if self.busy() or self.c.options.loopback or self.c.lasting or await self.c.settle(15, whole=True):
            return
        name = self.r.choice([await self.some_leader(), *self.r.sample(self.c.named("funds", "order", "matching", "settlement"), 2)])
        await self.c.kill(name)
        self.record("fault", "damage", name=name, how="empty", done=await asyncio.to_thread(self.damage, self.c.data(name), "empty", {}))
        await self.command("process", "replace", name, "--host", self.c.new_host())
        self.c.read()
        await self.down([name], self.r.uniform(0, 2))
        await self.c.settle(25, whole=True)

    async def command(self, *words):
        self.record("fault", "procedure", words=words)
        for _ in range(4):
            status, out, err = await self.c.tool(*words, "--timeout", 60, seconds=200)
            self.record("fault", "procedure_end", words=words, status=status, text=(out + err)[-400:])
            if status == 0 or words[0] != "partition":
                return status

    async def move(self):
        service = self.r.choice(["shard-0", "shard-1", "shard-2", "transfers", "settlement"])
        holders = await self.holders(service)
        free = [n for n in self.c.named("spare", "settlement" if service == "settlement" else "matching") if n not in holders]
        if not self.busy() and free and len(holders) == 2:
            self.procedure = asyncio.create_task(self.command("shard", "move", service.removeprefix("shard-"), "--from", self.r.choice(holders), "--to", self.r.choice(free)))

    async def isolate(self):
        async def both():
            await self.command("shard", "isolate", "A-Q")
            await self.command("shard", "isolate", "A-Q", "--undo")

        if not self.busy():
            self.procedure = asyncio.create_task(both())

    async def hand_over(self):
        await self.c.tool("hand-over", "--partition", self.partition(["funds"]), "--timeout", 10, seconds=20)

    async def back_up(self):
        shutil.rmtree(self.c.folder / "backup", ignore_errors=True)
        self.backed_up = await self.command("backup", "--to", str(self.c.folder / "backup")) == 0

    async def add_partition(self, *more):
        if self.c.options.loopback:
            return
        where = ["--hosts", ",".join(self.c.new_host() for _ in range(3))]
        where += [] if self.c.named("order") else ["--order-hosts", ",".join(self.c.new_host() for _ in range(3))]
        known = set(self.c.processes)
        command = asyncio.create_task(self.command("partition", "add", *where, *map(str, more)))
        while not command.done():
            await asyncio.sleep(0.2)
            self.c.read()
            for name in set(self.c.processes) - known:
                known.add(name)
                self.c.start(name)

    async def disk(self):
        if self.busy() or await self.c.settle(15, whole=True):
            return
        name = self.r.choice([await self.some_leader(), self.r.choice(self.c.named("funds", "order")), *self.r.sample(self.c.named("matching", "settlement"), 2)])
        how = self.r.choice(["cut", "zero", "torn", "flip", "middle", "snapshot", "snapshots", "old", "empty", "segment"])
        data = self.c.data(name)
        if how == "old":
            await self.c.kill(name)
            await asyncio.to_thread(shell, "cp", "-a", "--sparse=always", data, self.c.folder / "old")
            self.c.start(name)
            await self.c.settle(10)
            await asyncio.sleep(self.r.uniform(1, 6))
            if await self.c.settle(10, whole=True):
                return shutil.rmtree(self.c.folder / "old")
        ends = self.c.services(await self.c.metrics(name), "log_end_bytes")
        others = self.r.choice([[], [], [], [self.r.choice([n for n in self.c.processes if n != name])], [n for n in self.c.processes if n != name]])
        await self.c.kill(name, *others)
        self.record("fault", "damage", name=name, how=how, others=others, done=await asyncio.to_thread(self.damage, data, how, ends))
        await self.down([name, *others], self.r.uniform(0, 2))
        await self.c.settle(25, whole=True)

    async def disk_and_laggard(self):
        """One copy falls behind, another gets a bad disk, and those two come back before any third."""
        if self.busy() or await self.c.settle(15, whole=True):
            return
        service = self.r.choice([f"funds-{self.partition()}"] * 4 + ["shard-0", "shard-1", "transfers", "settlement"])
        copies = await self.holders(service)
        if len(copies) < 2:
            return
        laggard, victim, *rest = self.r.sample(copies, len(copies))
        how, data = self.r.choice(["cut", "zero", "old", "empty", "segment", "snapshots"]), self.c.data(victim)
        if how == "old":
            await self.c.kill(victim)
            await asyncio.to_thread(shell, "cp", "-a", "--sparse=always", data, self.c.folder / "old")
            self.c.start(victim)
            if await self.c.settle(15, whole=True):
                return shutil.rmtree(self.c.folder / "old")
        absence = self.r.choice(["kill", "pause", "cut"])
        if absence == "kill":
            await self.c.kill(laggard)
        elif absence == "pause":
            self.c.pause(laggard)
        else:
            await self.c.cut([link for other in self.c.processes if other != laggard for link in ((laggard, other), (other, laggard))])
        await asyncio.sleep(self.r.choice([0.5, 2, 2.9, 3.3, 5]))
        ends = self.c.services(await self.c.metrics(victim), "log_end_bytes")
        await self.c.kill(victim, *rest)
        self.record("fault", "damage", name=victim, how=how, laggard=laggard, absence=absence, done=await asyncio.to_thread(self.damage, data, how, ends))
        await self.c.cut([])
        self.c.resume(laggard)
        await self.down([victim], 0)
        self.c.start(laggard)
        await asyncio.sleep(self.r.uniform(2, 6) * len(rest))
        await self.down(rest, 0)
        await self.c.settle(25, whole=True)

    async def lost_member(self):
        """Dead or paused until the spare's machine has taken its place."""
        name = self.r.choice([await self.some_leader(), self.r.choice(self.c.named("funds", "order"))])
        self.record("fault", "begin", what="lost_member", well=False)
        await self.c.kill(name) if self.r.random() < 0.5 else self.c.pause(name)
        deadline = time.monotonic() + 25
        while not self.c.replaced and time.monotonic() < deadline:
            await asyncio.sleep(0.2)
        self.c.resume(name)
        self.c.start(name)
        self.record("fault", "end", what="lost_member")

    async def lost_machine(self):
        """Away for long enough to be replaced, if the settings allow that within half a minute."""
        name = self.r.choice(self.c.named("matching", "settlement"))
        await self.r.choice([self.down, self.hold])([name], min(30, int(self.c.settings.get("replace_twin_ms", 60_000)) / 1000 + self.r.uniform(0, 3)))

    def damage(self, data, how, ends):
        done = []
        if how in ("old", "empty"):
            shutil.rmtree(data)
            if how == "old":
                (self.c.folder / "old").rename(data)
        elif how.startswith("snapshot"):
            for folder in sorted(data.glob("snapshots/*")):
                for path in sorted(folder.glob("*.snapshot"))[-1 if how == "snapshot" else 0:]:
                    size = path.stat().st_size
                    self.spoil(path, self.r.choice(["cut", "flip", "zero"]), self.r.choice([0, self.r.randrange(size), self.r.randrange(size)]), size, done)
        else:
            for service, end in sorted(ends.items()):
                files = [p for p in sorted(data.glob(f"log/{service}/*.segment")) if p.stem.isdigit() and int(p.stem) < end]
                if not files:
                    continue
                path = self.r.choice(files) if how == "middle" else files[-1]
                used = min(path.stat().st_size, 64 + int(end) - int(path.stem))
                if how == "segment":
                    path.unlink()
                    done.append([path.name, "deleted"])
                elif how == "middle":
                    self.spoil(path, "flip", self.r.randrange(used), used, done)
                else:
                    self.spoil(path, how, max(0, used - int(2 ** self.r.uniform(0, 19))), used, done)
        return done

    def spoil(self, path, how, offset, used, done):
        done.append([f"{path.parent.name}/{path.name}", how, offset, used])
        with open(path, "r+b") as file:
            file.seek(offset)
            if how == "cut":
                file.truncate()
            elif how == "zero":
                file.write(bytes(path.stat().st_size - offset))
            elif how == "torn":
                file.write(self.r.randbytes(min(512, used - offset)))
            else:
                byte = file.read(1) or b"\0"
                file.seek(offset)
                file.write(bytes([byte[0] ^ 1 << self.r.randrange(8)]))
            file.flush()
            os.fsync(file.fileno())
