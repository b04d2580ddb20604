#!/usr/bin/python3
"""Sends every kind of order, with an auction, a relisting and reversals, and holds `orders --closed`, `history` and the periods of the
ledger's reports against what `send` was told. Then does so again after a restore that lacks the record of orders."""
from site_rig import *
import random
from collections import defaultdict
from decimal import Decimal as D
from concurrent.futures import ThreadPoolExecutor
R = random.Random(int(os.environ.get("SEED", 1)))
COLS = ORDERS.strip().split(",") + "max_spend,stop_price,stop_limit_price,trail,display_quantity,expires_us,self_trade,bids,asks".split(",")
sent, events, mine = {}, [], []
def bad(*w): say("!!!!", *w)
def load(v, n):
    rows = []
    for i in range(n):
        Site.next_id += 1
        r = dict(time_us=i * 400, account=R.randint(1, 4), client_order_id=Site.next_id, pair=R.choice(["BTC-USD", "ETH-USD"]), action="new")
        k, px, q = R.random(), R.randint(97, 103), R.randint(1, 99) / 100
        if k < .3 and mine:
            t = R.choice(mine[-40:]); r.update(account=t["account"], pair=t["pair"], target_client_order_id=t["client_order_id"], action="cancel" if k < .1 else "replace")
            if k >= .1: r.update(price=R.choice([px, t.get("price", px)]), quantity=q)
        elif k < .305: r.update(action="mass_cancel")
        elif k < .33: r.update(action="quote", bids=f"{px-2}:{q}", asks=f"{px+2}:{q}")
        else:
            side = R.choice(["buy", "sell"]); s = 1 if side == "buy" else -1
            r.update(side=side, type="limit", tif=R.choice(["gtc"] * 4 + ["ioc", "fok", "post_only"]), price=px, quantity=q, self_trade=R.choice(["", "cancel_maker", "cancel_both"]))
            k = R.random()
            if k < .08: r.update(type="market", tif="ioc"); del r["price"]
            elif k < .12: r.update(type="market", tif="ioc", side="buy", max_spend=R.randint(1, 90)); del r["price"], r["quantity"]
            elif k < .2: r.update(type="stop_limit", stop_price=100 + s * R.randint(0, 3))
            elif k < .26: r.update(type="stop_market", tif="ioc", **({"trail": 2} if k < .23 else {"stop_price": 100 + s * R.randint(0, 3)}), **({"max_spend": 150} if s > 0 else {})); del r["price"]
            elif k < .34: r.update(type="oco", tif="gtc", price=100 - s * 2, stop_price=100 + s * 2, stop_limit_price=100 + s * 3)
            elif k < .44: r.update(tif="gtc", display_quantity=0.05)
            elif k < .5: r.update(tif="gtc", expires_us=i * 400 + 30000)
            mine.append(r)
        sent[str(Site.next_id)] = r; rows.append(",".join(str(r.get(c, "")) for c in COLS) + "\n")
    v.run("send", "--file", v.file("o.csv", ",".join(COLS) + "\n" + "".join(rows)), "--key", v.dir / "credentials/operator.toml", "--reports", top / "rep.csv")
    events.extend(csv.DictReader(open(top / "rep.csv")))
def many(v, cmds):
    with ThreadPoolExecutor(5) as ex: return list(ex.map(lambda c: v.run(*c, check=False), cmds))
rows_of = lambda o: list(csv.DictReader(io.StringIO(o.stdout)))
with scratch(600) as top:
    v = Site(top / "v").create(segment_bytes=32768, funds_segment_bytes=131072, snapshot_interval_ms=2000, resume_grace_ms=1000).fund()
    v.run("fees class", "mm", "--maker-bps=-1", "--taker-bps", 2, check=False); v.run("account set 1 --fee-class mm", check=False)
    load(v, 9000)
    v.run("pair state BTC-USD auction"); load(v, 500); v.run("pair state BTC-USD open"); v.run("reverse --pair ETH-USD --trade 7", check=False)
    v.run("pair relist ETH-USD --tick-size 0.5"); load(v, 1500)
    trades = v.table("trades"); filled = defaultdict(D)
    for t in trades: filled[t["maker_order"]] += D(t["quantity"]); filled[t["taker_order"]] += D(t["quantity"])
    done = {e["client_order_id"]: e for e in events if e["event"] == "done" and not e["level_price"]}
    accepted = {e["client_order_id"] for e in events if e["event"] == "accepted"}
    terms = {i: (r.get("price", ""), r.get("quantity", "")) for i, r in sent.items()}; prev = {}
    for e in events:
        r = sent.get(e["client_order_id"], {})
        if e["event"] == "done" and r.get("action") == "replace" and e["reason"] == "applied":
            t = str(r["target_client_order_id"]); prev[t] = terms[t]; terms[t] = (r["price"], r["quantity"])
    opened = {r["client_order_id"] for r in v.table("orders")}
    closed_cmds = [("orders", "--closed", "--account", a) for a in (1, 2, 3, 4)]
    closed = many(v, closed_cmds); got = [r for o in closed for r in rows_of(o)]; kinds = defaultdict(list)
    say("closed", len(got), [o.stderr[-200:] for o in closed])
    ids = [r["client_order_id"] for r in got if sent[r["client_order_id"]]["action"] == "new"]
    if len(ids) != len(set(ids)): bad("repeated")
    if lack := {i for i in accepted if sent[i]["action"] == "new"} - opened - set(ids): bad("lacking", len(lack), [sent[i] for i in list(lack)[:3]])
    num = lambda x: D(str(x or 0))
    for r in got:
        i = r["client_order_id"]; s = sent[i]
        if s["action"] != "new": continue
        tag = (s["type"], "display_quantity" in s, i in prev, r["reason"])
        if num(r["filled"]) != filled[i]: kinds["filled", tag].append((r, filled[i]))
        if i in done and done[i]["reason"] != r["reason"]: kinds["reason", tag].append(r)
        if r["side"] != s["side"]: kinds["side", tag].append(r)
        want = [terms[i]] + ([prev[i]] if i in prev and r["reason"] == "cancelled" else [])
        if not any(num(r["quantity"]) == num(q) for p, q in want): kinds["quantity", tag].append((r, want))
        elif s["type"] != "oco" and not any(num(r["price"]) == num(p) for p, q in want): kinds["price", tag].append((r, want))
    for k, x in kinds.items(): bad(k, len(x), x[0], sent[(x[0][0] if type(x[0]) is tuple else x[0])["client_order_id"]])
    cross = next(t["time_us"] for t in trades if t["uncross"] == "true"); cuts = [trades[500]["time_us"], str(int(cross) + 1)]
    spans = [(), ("--to", cuts[0]), ("--from", cuts[0], "--to", cuts[1]), ("--from", cuts[1])]
    for c in (("ledger",), ("trades",), ("statement", "--account", 1), ("statement", "--account", 0)):
        outs = [[{k: x for k, x in r.items() if k != "record"} for r in rows_of(o)] for o in many(v, [c + s for s in spans])]
        body = [[r for r in o if r.get("kind") not in ("opening", "closing")] for o in outs]
        if body[0] != sum(body[1:], []): bad(c, "periods differ", list(map(len, body)))
        say(c, list(map(len, body)))
    by = defaultdict(list)
    for m in mine:
        i = str(m["client_order_id"])
        if i in done and i in accepted: by[m["type"], "display_quantity" in m, "max_spend" in m, i in prev, filled[i] > 0].append(m)
    sample = [x[0] for x in by.values()][:22]
    cmds = [("history", "--account", m["account"], "--order", m["client_order_id"]) for m in sample]
    first = many(v, cmds)
    for m, o in zip(sample, first):
        i = str(m["client_order_id"]); key = lambda e, fee: (e["event"], e["pair_seq"], e["trade_seq"]) + ((e["price"], e["quantity"], num(e[fee])) if e["event"] == "fill" else (e["reason"],) if e["event"] == "done" else (e["quantity"],))
        told = [key(e, "fee") for e in events if e["client_order_id"] == i and e["event"] in ("fill", "done", "resting", "waiting")]
        has = [key(e, "amount") for e in rows_of(o) if e["request_id"] == i and e["event"] in ("fill", "done", "resting", "waiting")]
        if told != has: bad("history", m, told, has, o.stderr)
    say("histories", len(sample))
    v.run("backup"); v.run("down")
    for f in v.dir.glob("archive/shard-*"): shutil.rmtree(f)
    w = Site(top / "w", 1); say(w.restore(v.dir / "archive").said); w.run("up"); w.run("venue open")
    say("open after the restore", w.table("orders")[:3], [r for r in w.table("balances") if r["locked"] != "0"][:3])
    for m, a, b in zip(sample, first, many(w, cmds)):
        if a.stdout != b.stdout: bad("history differs", m, b.returncode, b.stderr[-300:], set(a.stdout.splitlines()) ^ set(b.stdout.splitlines()))
    o = w.run(*closed_cmds[0], check=False); say("closed", len(rows_of(o)), "of", len(rows_of(closed[0])), o.stderr[-300:])
    say(w.run("audit", check=False).said)
