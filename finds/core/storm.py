#!/usr/bin/python3
"""Records WebSocket clients through faults while an operator relists, delists, changes firms and classes, and stops cascade. storm_judge.py checks the record.
usage: ns storm.py SEED PARTITIONS SECONDS FAULTS [force|rebuild|split|restore] [NAME=N ...]"""
import asyncio, csv, io, json, os, random, shutil, sys, time, types, logging
from pathlib import Path
from decimal import Decimal as D
HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE / "pc"))
from cluster import *
from common import Record, now
from wires import *
import sites
logging.disable(logging.WARNING)
seed, partitions, seconds, kinds, *rest = sys.argv[1:]
R = random.Random(int(seed))
folder = HERE / "runs" / f"s{seed}"; shutil.rmtree(folder, ignore_errors=True); folder.mkdir(parents=True)
options = types.SimpleNamespace(upgrade_from=None, rate=0, settings="churn", set=["failure_timeout_ms=400", "resume_grace_ms=200000", *[x for x in rest if "=" in x]], heal=False, loopback=False, partitions=int(partitions),
    base_port=5010, side_gateway=False, longest=int(os.environ.get("LONGEST", 8)), faults=kinds, split="split" in rest, seconds=int(seconds), standby=False, restore=False)
rec = Record(folder / "record.jsonl")
c = Cluster(folder, rec, options)
WILD = "wild" in rest; __import__("decimal").getcontext().prec = 60; rec("run", "wild", on=WILD)
P = {"A-Q": 100, "B-Q": 60, "A-B": 40}
last = dict(P); grid = {p: (D(1), D(1)) for p in P}
S = types.SimpleNamespace(go=True, id=1000, key=None, over=False)
def say(*w): print(time.strftime("%T"), *w, flush=True)
def fmt(x): return format(x.normalize(), "f")

class Client:
    def __init__(self, name, accounts):
        self.name, self.accounts, self.cursor, self.ws, self.open, self.unanswered, self.synced = name, accounts, None, None, {}, {}, asyncio.Event()
    async def run(self):
        while not S.over:
            try:
                ws = await socket(R.choice(c.gateways), "stream", S.key, session=self.name, cursor=self.cursor, accounts=",".join(map(str, self.accounts)))
                try:
                    async for text in ws:
                        m = json.loads(text)
                        if m.get("reports") or m.get("notices") or m["type"] != "reports": rec(self.name, "got", m={k: v for k, v in m.items() if k != "cursor"})
                        self.cursor = m.get("cursor", self.cursor)
                        if m["type"] == "ready":
                            for op, at in list(self.unanswered.values()):
                                await ws.send(json.dumps(op | ({} if op["op"] == "cancel" else dict(first_sent=at))))
                            self.ws = ws
                        elif m["type"] == "reply" and m.get("op") == "sync": self.synced.set()
                        elif m["type"] == "error": self.unanswered.pop(m.get("client_order_id"), None)
                        for n in m.get("notices", ()):
                            if n["type"] == "pair" and n.get("pair") in P: grid[n["pair"]] = D(n["tick_size"]), D(n["lot_size"])
                        for r in m.get("reports", ()):
                            i = r.get("client_order_id")
                            if r["event"] in ("accepted", "rejected", "refused"):
                                op = self.unanswered.pop(i, [None])[0]
                                if op and op["op"] == "new" and r["event"] == "accepted": self.open[i] = op
                            elif r["event"] == "done": self.open.pop(i, None)
                            elif r["event"] == "fill": last[r["pair"]] = D(r["price"])
                finally:
                    self.ws = None; ws.transport.abort()
            except BROKEN: pass
            await asyncio.sleep(0.2)
    async def send(self, ops):
        if not self.ws: return
        for op in ops:
            S.id += 1; op["client_order_id"] = S.id
            self.unanswered[S.id] = op, rec(self.name, "sent", op=op)
        try:
            for n in range(0, len(ops), 100): await self.ws.send(json.dumps(ops[n:n + 100]))
        except (AttributeError, *BROKEN): pass
    def price(self, p, off):
        t = grid[p][0]; mid = (D(last[p]) * 3 + P[p]) / 4 if last[p] < 1000 else D(P[p])
        return max(t, ((mid + off) / t).to_integral() * t)
    def qty(self, p, most=6): return fmt(grid[p][1] * R.randint(1, most))
    def one(self):
        o = self.tame()
        if WILD and o["op"] == "new" and R.random() < .2 and o.get("tif", "gtc") in ("gtc", "post_only") and o.get("type") != "market": o["expires_at"] = now() + R.choice([20_000, 300_000, 3_000_000])
        if WILD and "max_spend" in o and R.random() < .2: del o["quantity"]
        for _ in range(3):
            if not WILD or R.random() > .25: break
            big = lambda unit: fmt(unit * R.choice([1, 2, 10 ** R.randint(1, 18), 2 ** R.randint(20, 63) - R.randint(0, 1), (2 ** 63 - 1) // int(10000 * grid[o["pair"]][1] * R.choice([1, grid[o["pair"]][0], grid[o["pair"]][0] * 100]) or 1)]))
            if fields := [k for k in ("price", "quantity", "stop_price", "stop_limit_price", "trail", "max_spend", "value", "display_quantity", "bids", "asks") if o.get(k)]:
                k = R.choice(fields); t, l = grid[o["pair"]]
                if k in ("bids", "asks"): n = R.randint(0, 1); o[k][0][n] = big((t, l)[n])
                else: o[k] = big(l if "quantity" in k else t)
        if WILD and o["op"] == "replace" and R.random() < .2:
            k = R.choice(["price", "stop_price", "stop_limit_price", "trail", "trail_bps", "display_quantity"])
            if k in o and k != "price" and "price" in o: del o[k]
            else: o[k] = R.choice([1, 500, 9999]) if k == "trail_bps" else self.qty(o["pair"]) if k[0] == "d" else fmt(self.price(o["pair"], R.randint(-5, 5)))
        return o
    def tame(self):
        a, p, side, x = R.choice(self.accounts), R.choice(list(P)), R.choice(["buy", "sell"]), R.random()
        s = 1 if side == "buy" else -1
        o = dict(op="new", account=a, pair=p, side=side, quantity=self.qty(p))
        if R.random() < .3: o["self_trade"] = R.choice(["cancel_taker", "cancel_maker", "cancel_both"])
        lim = fmt(self.price(p, s * R.randint(-6, 3)))
        if x < .35: return o | dict(price=lim, tif=R.choice(["gtc"] * 5 + ["ioc", "fok", "post_only"]))
        if x < .39: return o | dict(price=lim, quantity=fmt(grid[p][1] * R.randint(5, 30)), display_quantity=self.qty(p, 3))
        if x < .42: return o | dict(type="market") | (dict(max_spend="900") if s > 0 else {})
        stop = fmt(self.price(p, s * R.randint(1, 6)))
        if x < .48: return o | dict(type="stop_limit", stop_price=stop, price=fmt(self.price(p, s * R.randint(0, 7))))
        if x < .52: return o | dict(type="stop_market", stop_price=stop) | (dict(max_spend="900") if s > 0 else {})
        if x < .55: return o | dict(type="stop_market", trail=fmt(grid[p][0] * R.randint(1, 4))) | (dict(max_spend="900") if s > 0 else {})
        if x < .61: return o | dict(type="oco", stop_price=stop, price=fmt(self.price(p, -s * R.randint(0, 4)))) | (dict(stop_limit_price=stop) if R.random() < .5 else dict(max_spend="900") if s > 0 else {})
        if x < .70: return dict(op="quote", account=a, pair=p, **{k: [[fmt(v), self.qty(p)] for v in {self.price(p, d * R.randint(2, 9)) for _ in range(R.randint(0, 3))}] for k, d in (("bids", -1), ("asks", 1))})
        if x < .715: return dict(op="protect", account=a, pair=p, window_ms=1000, **R.choice([dict(quantity=self.qty(p, 20)), dict(value=str(R.randint(300, 3000)))]))
        if x < .718: return dict(op="mass_cancel", account=a, **R.choice([{}, dict(pair=p)]))
        if not self.open: return o | dict(price=lim)
        t = self.open[R.choice(list(self.open)[-60:])]; p = t["pair"]; s = 1 if t["side"] == "buy" else -1
        o = dict(account=t["account"], pair=p, target_client_order_id=t["client_order_id"])
        if x < .87: return o | dict(op="cancel")
        o |= dict(op="replace", quantity=self.qty(p, 8))
        if "price" in t: o["price"] = R.choice([t["price"], fmt(self.price(p, s * R.randint(-6, 3)))])
        if "stop_price" in t: o["stop_price"] = fmt(self.price(p, s * R.randint(1, 6)))
        if "trail" in t: o["trail"] = t["trail"]
        return o
    async def trade(self):
        while S.go:
            await asyncio.sleep(0.03)
            if len(self.unanswered) > 200: continue
            if R.random() < 0.003:
                p, side = R.choice(list(P)), R.choice(["buy", "sell"]); s = 1 if side == "buy" else -1
                await self.send([dict(op="new", account=R.choice(self.accounts), pair=p, side=side, quantity=fmt(grid[p][1]), type="stop_limit", tif=R.choice(["ioc", "ioc", "gtc"]), stop_price=fmt(self.price(p, s * R.randint(2, 4))), price=fmt(self.price(p, s * 5))) for _ in range(R.choice([400, 1500]))])
            else: await self.send([self.one() for _ in range(R.randint(1, 5))])

async def command(*words):
    t = rec("op", "begun", words=words)
    for _ in range(6):
        status, out, err = await c.tool(*words, seconds=90)
        rec("op", "command", words=words, began=t, status=status, text=(out + err)[-300:])
        if status == 0 or "again" not in err or not S.go and S.over: return status

async def operator(kind):
    while S.go:
        p, x = R.choice(list(P)), R.random()
        tick, lot = R.choice(["1", "0.5", "2", "0.25"]), R.choice(["1", "2", "3"])
        if WILD and R.random() < .5: tick, lot = R.choice(["0.0001", "1", "50", "1000000"]), R.choice(["1", "1000000", "10000000000"])
        if kind == "terms":
            if x < .8: await command("account", "set", R.randint(1, 8), "--firm", R.choice(["none", "acme", "acme", "beta"]), "--fee-class", R.choice(["none", "vip", "low"]))
            elif x < .9: await command("account", "freeze", a := R.randint(1, 8)); await command("account", "unfreeze", a)
            else: await command("reverse", "--pair", p, "--trade", R.randint(1, 300))
        elif x < .5: await command("pair", "relist", p, "--tick-size", tick, "--lot-size", lot)
        elif x < .65:
            await command("pair", "delist", p)
            await command("pair", "add", p, "--base", p[0], "--quote", p[2], "--tick-size", tick, "--lot-size", lot, "--maker-fee-bps", PAIRS[p][2], "--taker-fee-bps", PAIRS[p][3])
        elif x < .85:
            await command("pair", "state", p, R.choice(["auction", "auction", "halted", "post-only"]))
            if R.random() < .4: await command("pair", "relist", p, "--tick-size", tick, "--lot-size", lot)
            await command("pair", "state", p, "open")
        elif WILD and x < .95: await command("pair", "protect", p, "--collar-bps", R.choice([0, 0, 2000]), "--min-value", R.choice([0, 50]), "--max-quantity", R.choice([0, 0, 6 * 10**10]), "--breaker-bps", 0)
        else: await command("pair", "protect", p, "--breaker-bps", R.choice([600, 900]), "--breaker-window-ms", 500, "--breaker-pause-ms", 300)
        await asyncio.sleep(R.uniform(0, 2))

async def reader():
    while S.go:
        a = R.randint(1, 8); t = now()
        status, m = await http(R.choice(c.gateways)["http"], f"/v1/balances?account={a}", S.key)
        rec("reader", "balances", account=a, began=t, status=status, m=m); await asyncio.sleep(0.1)

async def banker():
    n = 0
    while S.go:
        n += 1; body = dict(reference=f"r{n}", account=R.randint(1, 8), asset="S", amount=str(R.randint(1, 50))); path = R.choice(["deposits", "withdrawals"])
        while True:
            status, m = await http(R.choice(c.gateways)["http"], "/v1/" + path, c.key("operator"), body)
            rec("bank", "transfer", path=path, body=body, status=status, m=m)
            if status in (200, 422, 409) or S.over: break
            await asyncio.sleep(0.2)
        await asyncio.sleep(0.1)

async def dump(label):
    tables = {}
    async def one(*w):
        status, out, err = await c.tool(*w, seconds=100)
        tables[w[0]] = dict(status=status, err=err[-1500:], rows=out[-2500:] if w[0] == "audit" else list(csv.DictReader(io.StringIO(out))))
    await asyncio.gather(one("balances"), one("orders", "--stop-prices"), one("trades"), one("audit"), one("ledger"))
    tables["ledger"]["rows"] = [r for r in tables["ledger"]["rows"] if r.get("asset") == "S"]
    for p in P: tables["depth " + p] = (await http(c.gateways[0]["http"], f"/v1/depth?pair={p}&limit=1000", S.key))[1]
    if label == "end":
        for what, field in ("orders/closed", "orders"), ("fills", "fills"):
            for a in 1, 2:
                rows, page = [], {}
                for _ in range(300):
                    status, m = await http(c.gateways[0]["http"], f"/v1/{what}?" + urlencode(dict(account=a, limit=1000, **page)), S.key)
                    if status != 200: rows.append(dict(failed=m)); break
                    rows += m[field]
                    if "next_page" not in m: break
                    page = dict(page=m["next_page"])
                tables[f"{what} {a}"] = rows
    rec("run", label, **tables)

async def sync(clients):
    for x in clients:
        for _ in range(100):
            if x.ws and not x.unanswered: break
            await asyncio.sleep(0.2)
    await asyncio.sleep(1.5)
    for x in clients:
        x.synced.clear(); await x.ws.send(json.dumps(dict(op="sync", id=1))); await asyncio.wait_for(x.synced.wait(), 40)

async def rebuild(f):
    await c.settle(30); await command("backup"); await asyncio.sleep(4)
    names = c.named("matching", "spare")
    await c.kill(*names)
    for n in names: shutil.rmtree(c.data(n), ignore_errors=True); c.start(n)
    await asyncio.sleep(8)
    say("rebuild", await c.tool("shard", "rebuild", seconds=100))

async def fill(f):
    """Something else takes all of the device, or nearly all, for a while."""
    async def hog(seconds, left):
        end = time.time() + seconds
        with open(folder / "disk" / "filler", "wb") as file:
            size = 0
            while time.time() < end:
                v = os.statvfs(folder / "disk"); more = v.f_bavail * v.f_frsize - left
                if more > 0 and (size == 0 or left == 0):
                    try: await asyncio.to_thread(os.posix_fallocate, file.fileno(), size, more); size += more
                    except OSError: pass
                await asyncio.sleep(0.02)
        os.unlink(folder / "disk" / "filler")
    await asyncio.gather(hog(R.uniform(1, 9), R.choice([0, 0, 8192, 100_000, 2_000_000])), R.choice([f.kill, f.kill_leader, lambda: asyncio.sleep(0), lambda: asyncio.sleep(0)])())
    await c.settle(25); await asyncio.sleep(3)
async def long_order(f):
    """The order log is away for long, while others fail."""
    names = c.named("order"); how = R.choice(["kill", "cut"])
    if how == "kill": await c.kill(*names)
    else: await c.cut([l for a in names for b in c.members(R.choice([0, 1])) for l in ((a, b), (b, a))])
    end = time.time() + 35
    while time.time() < end:
        await f.down(R.sample(c.named("funds", "matching", "settlement", "gateway"), R.randint(1, 2)), 1); await asyncio.sleep(6)
    await c.cut([])
    for n in names: c.start(n)
    await c.settle(30); await asyncio.sleep(5)
Faults.long_order = long_order; Faults.ONLY_IF_NAMED["long_order"] = 8
Faults.fill = fill; Faults.ONLY_IF_NAMED["fill"] = 8

async def main():
    try:
        if "fill" in kinds:
            (folder / "disk").mkdir(); shell("mount", "-t", "tmpfs", "-o", "size=2g", "none", folder / "disk"); c.dir = folder / "disk" / "venue"
        await c.create(); tasks = [asyncio.create_task(c.supervise())]
        assert not await c.settle(120)
        (folder / "m.csv").write_text("account,asset,amount\n" + "".join(f"{a},{x},{(13 * 10**13 if WILD else 10**7) if a > 1 else 3000}\n" for a in range(1, 9) for x in "ABQ"))
        await asyncio.gather(c.must("deposit", "--file", folder / "m.csv", "--batch", "opening"), c.must("key", "issue", "firm", "--access", "trade", "--accounts", "1-8", "--rate", 0),
            c.must("fees", "class", "vip", "--maker-bps", "-2.5", "--taker-bps", "9.25"), c.must("fees", "class", "low", "--maker-bps", "1.5", "--taker-bps", "4.75"))
        S.key = c.key("firm")
        if "force" in rest: await sites.add_standby(c); tasks.append(asyncio.create_task(c.standby.supervise()))
        west, c.standby = c.standby, None
        clients = [Client("c0", [1, 2, 3, 4]), Client("c1", [5, 6, 7, 8])]
        tasks += [asyncio.create_task(x.run()) for x in clients]
        while not all(x.ws for x in clients): await asyncio.sleep(.1)
        work = [asyncio.create_task(x) for x in [*(x.trade() for x in clients), operator("terms"), operator("pairs"), reader(), banker()]]
        say("trading"); f = Faults(c, R, None)
        await f.run(time.monotonic() + int(seconds))
        if "rebuild" in rest: await f.heal(); await rebuild(f); await asyncio.sleep(5)
        if "restore" in rest:
            await f.heal(); await c.settle(30); await command("backup"); await f.run(time.monotonic() + 10)
            victims = c.members(R.choice([*range(options.partitions), "order"] if options.partitions > 1 else [0]))
            for x in clients: await x.send([dict(op="new", account=x.accounts[1], pair="A-Q", side=side, quantity=fmt(grid["A-Q"][1]), type="stop_market", trail=fmt(grid["A-Q"][0]), **more) for side, more in (("buy", dict(max_spend="900")), ("sell", {})) for _ in range(2000)])
            await asyncio.sleep(R.uniform(1, 2)); await c.kill(*victims); await asyncio.sleep(R.uniform(0, 2)); await c.kill(*c.processes); S.go = False; S.over = True
            for t in work + tasks[1:]: t.cancel()
            rec("run", "site_lost"); old, c.dir = c.dir, folder / "west"; c.earlier_dirs.append(old)
            say("restore", await c.tool("restore", "--from", old / "archive", "--keep-keys", "firm")); c.read()
            for n in c.processes: c.start(n)
            say(await c.settle(60)); await dump("promoted"); say("rebook", await c.tool("venue", "rebook")); say("open", await c.tool("venue", "open")); await dump("end"); return
        if west:
            await f.heal(); await c.settle(30); await sites.ready(west)
            # the standby's groups lose the live site at different moments
            for g in R.sample(sorted({c.processes[n]["partition"] for n in c.named("funds", "order")}, key=str), 1 + options.partitions if options.partitions > 1 else 1):
                for n in west.members(g): west.pause(n)
                await west.kill(*west.members(g)); await asyncio.sleep(R.uniform(0.1, 1.5))
            await c.kill(*c.processes); S.go = False; S.over = True
            for t in work + tasks[2:]: t.cancel()
            rec("run", "site_lost")
            for n in west.processes: west.start(n)
            await west.settle(20)
            say("promote", r := await west.tool("standby", "promote", "--force", seconds=100))
            old = c.dir; c.earlier_dirs.append(c.dir)
            for field in sites.SITE: setattr(c, field, getattr(west, field))
            await asyncio.sleep(2)
            await dump("promoted")
            status, out, err = await c.tool("standby", "losses", "--old", old); rec("run", "losses", status=status, err=err, rows=list(csv.DictReader(io.StringIO(out))))
            say("open", await c.tool("venue", "open"))
            for a in range(1, 9): rec("run", "mass", m=await http(c.gateways[0]["http"], "/v1/mass-cancels", S.key, dict(account=a, client_order_id=10**9)))
            await asyncio.sleep(2); await dump("end"); return
        await f.heal()
        if f.procedure: await asyncio.wait([f.procedure], timeout=90)
        rec("run", "settled", stuck=await c.settle(60)); S.go = False; say("ending")
        await asyncio.wait(work, timeout=60)
        await sync(clients); await dump("quiet")
        for x in clients: await x.send([dict(op="mass_cancel", account=a) for a in x.accounts])
        await sync(clients); await dump("end")
    finally:
        S.over = True; rec.file.flush()
        if "west" in locals() and west: west.stop()
        c.close()
        if not os.environ.get("KEEP"):
            for n in "disk", "venue", "west", "both", "witness", "old": shutil.rmtree(folder / n, ignore_errors=True)
asyncio.run(main())
