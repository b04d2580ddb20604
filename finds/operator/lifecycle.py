#!/usr/bin/python3
"""Works a venue through the steps named on the command line, and after each holds the ledger's reports against what clients were told."""
from site_rig import *
from store import Store
import random
from decimal import Decimal as D
from concurrent.futures import ThreadPoolExecutor
R = random.Random(int(os.environ.get("SEED", 1)))
SMALL = dict(segment_bytes=65536, funds_segment_bytes=131072, snapshot_interval_ms=2000, resume_grace_ms=1000, backup_interval_ms=8000)
SMALL.update(json.loads(os.environ.get("SET", "{}")))
fills, before, mine = {}, {}, []
def bad(*w): say("!!!!", *w)
def load(v, n=3000):
    rows = []
    for i in range(n):
        Site.next_id += 1
        a, p = R.randint(1, 20), R.choice(["BTC-USD", "ETH-USD"])
        k = R.random()
        if k < .2 and mine:
            a, t, p = R.choice(mine[-300:]); rows.append(f"{i*300},{a},cancel,{Site.next_id},{p},,,,,,{t}\n")
        elif k < .3 and mine:
            a, t, p = R.choice(mine[-300:]); rows.append(f"{i*300},{a},replace,{Site.next_id},{p},,,,{R.randint(97,103)},{R.randint(1,99)/100},{t}\n")
        else:
            mine.append((a, Site.next_id, p)); rows.append(f"{i*300},{a},new,{Site.next_id},{p},{R.choice(['buy','sell'])},limit,{R.choice(['gtc','gtc','ioc'])},{R.randint(97,103)},{R.randint(1,99)/100},\n")
    rep = top / "rep.csv"
    v.run("send", "--file", v.file("o.csv", ORDERS + "".join(rows)), "--key", v.dir / "credentials/operator.toml", "--reports", rep)
    for r in csv.DictReader(open(rep)):
        if r["event"] == "fill": fills[r["pair"], r["trade_seq"], r["liquidity"]] = r
    v.transfer("deposit", f"d{Site.next_id}", [(1, "USD", 5)]); v.transfer("withdraw", f"w{Site.next_id}", [(2, "USD", 5)])
    watch.extend(R.sample(mine[-1500:], 1))
watch = []
def check(v):
    cmds = [("trades",), ("ledger",), ("operations",), ("statement", "--account", 1), ("orders", "--closed", "--account", 3), ("balances", "--key", v.dir / "credentials/operator.toml"), ("audit",)] + [("history", "--account", a, "--order", o) for a, o, p in watch[:2] + watch[2:][-2:]]
    with ThreadPoolExecutor(4) as ex: outs = list(ex.map(lambda c: v.run(*c, check=False, limit=60), cmds))
    for c, o in zip(cmds, outs):
        if o.returncode: bad(c, o.returncode, o.said); continue
        err = [l for l in o.stderr.splitlines()]
        if err and c[0] != "audit": say("note", c, err[-2:])
        if c[0] in ("audit", "balances"): continue
        lines = [l.replace(",true,", ",false,") for l in o.stdout.splitlines() if ",closing," not in l]
        if c[0] == "orders": lines = lines[:1] + lines[:0:-1]
        old = before.get(c, [])
        if lines[:len(old)] != old:
            d = next((i for i, (x, y) in enumerate(zip(old, lines)) if x != y), min(len(old), len(lines)))
            bad(c, "changed at", d, len(old), len(lines), "lost", len(set(old) - set(lines)), old[d:d+2], lines[d:d+2])
        if len(set(lines)) != len(lines) and c[0] != "ledger" and c[0] != "history": bad(c, "repeats")
        before[c] = lines
    t = {(r["pair"], r["trade_seq"]): r for r in csv.DictReader(io.StringIO(outs[0].stdout))}
    wrong = [(f, t.get((p, s))) for (p, s, l), f in fills.items() if not (r := t.get((p, s))) or (r[l + "_account"], r[l + "_order"], r["price"], r["quantity"], r[l + "_fee"], r["history"]) != (f["account"], f["client_order_id"], f["price"], f["quantity"], f["fee"], f["history"])]
    if wrong: bad(len(wrong), "fills differ", wrong[0])
    sums = {}
    for r in csv.DictReader(io.StringIO(outs[1].stdout)): sums[r["account"], r["asset"]] = sums.get((r["account"], r["asset"]), 0) + D(r["amount"])
    off = [r for r in csv.DictReader(io.StringIO(outs[5].stdout)) if sums.get((r["account"], r["asset"]), 0) != D(r["total"])]
    if off: bad("balances", off[0])
    say("checked", len(t), "trades")
def tell(d): say("   ", d.returncode, d.said[-700:]); return d
with scratch(900) as top, Store(BASE_PORT) as store:
    store.page = 1000
    W = top / "witness"; n = 0; extra = BASE_PORT + 600; other = None; bucket = False
    v = Site(top / "s0").create("--witness", W, *os.environ.get("INIT", "").split(), **SMALL).fund()
    load(v)
    for step in sys.argv[1:]:
        say("==", step)
        if step in ("restore", "restoreto"):
            if step == "restoreto": tell(v.run("backup", "--to", top / f"b{n}")); src = top / f"b{n}"
            else: tell(v.run("backup", check=False)); load(v, 500); src = v.dir / "credentials/archive.toml" if (v.dir / "credentials/archive.toml").exists() else v.dir / "archive"
            tell(v.run("down", check=False))
            if other: other.kill(); other = None
            n += 1; new = Site(top / f"s{n}", n); tell(new.restore(src)); v = new; v.run("up"); tell(v.run("venue rebook")); v.run("venue open")
        elif step == "standby":
            if not other: n += 1; other = Site(top / f"s{n}", n)
            try: other.follow(v, W)
            except SystemExit:
                say(other.standing(), v.standing()); os.system(f"tail -n 8 {other.dir}/run/*.out | cut -c1-300"); raise
        elif step in ("switch", "force"):
            if step == "force": time.sleep(.5); v.kill()
            tell(other.run("standby promote", *(["--force"] if step == "force" else []))); v, other = other, v
            tell(v.run("standby losses", "--old", other.dir, check=False))
            if step == "force": v.run("venue open")
        elif step == "fromstandby":
            time.sleep(2); v.kill(); tell(other.run("down", check=False))
            src = other.dir / "credentials/archive.toml" if (other.dir / "credentials/archive.toml").exists() else other.dir / "archive"
            n += 1; new = Site(top / f"s{n}", n); tell(new.restore(src)); v = new; other = None; v.run("up"); tell(v.run("venue rebook")); v.run("venue open")
        elif step == "forget":
            tell(v.run("standby detach", "--for-good")); other.kill(); other = None
        elif step in ("bucket", "sbucket"):
            s = v if step == "bucket" else other
            tell(s.run("archive", *store.options(top))); s.run("down"); s.run("up"); tell(s.run("archive"))
            if s is other: s.await_ready()
        elif step == "split": tell(v.run("partition add"))
        elif step == "relist": v.run("pair relist", "BTC-USD", "--tick-size", R.choice(["0.5", "0.25", "0.1", "0.2", "0.05"]), check=False)
        elif step == "reverse": tell(v.run("reverse", "--pair", "BTC-USD", "--trade", R.randint(1, 300), check=False))
        elif step == "rebuild":
            tell(v.run("backup")); names = [p for p in v.processes() if p.startswith("matching")]; v.kill(*names)
            for p in names: shutil.rmtree(v.dir / "data" / p)
            tell(v.run("up", check=False)); tell(v.run("shard rebuild")); v.run("up")
        elif step == "replace":
            for k, name in enumerate(("funds-0", "settlement-0")):
                v.kill(name); shutil.rmtree(v.dir / "data" / name); extra += 50; tell(v.run("process replace", name, "--host", "127.0.0.1", "--port", extra))
        elif step == "grow":
            extra += 50; tell(v.run("process add matching", "--base-port", extra)); tell(v.run("shard balance")); tell(v.run("shard move settlement --from settlement-1 --to spare-0"))
        elif step == "secret":
            v.run("secret add")
            copy = lambda: other and shutil.copy(v.dir / "credentials/cluster.toml", other.dir / "credentials/followed-secret.toml")
            copy(); time.sleep(2); tell(v.run("secret retire")); copy(); time.sleep(2)
        elif step == "bounce":
            for s in filter(None, (v, other)): s.kill()
            for s in filter(None, (v, other)): s.run("up")
            if other: other.await_ready()
        elif step == "check": check(v); continue
        elif step == "backup": load(v, 3000); tell(v.run("backup"))
        elif step == "reach":
            time.sleep(3)
            for s in filter(None, (v, other)): say(time.strftime("%T"), s.dir.name, [p.name for p in s.dir.glob("archive/backups/*")]); tell(kestrel("restore", "--from", s.dir / "archive", check=False))
        elif step == "wait": time.sleep(12)
        load(v, 1000)
