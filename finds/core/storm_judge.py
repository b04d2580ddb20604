#!/usr/bin/python3
"""Judges a record of storm.py: storm_judge.py FOLDER"""
import json, sys, math, collections as C
from decimal import Decimal as D
L = [json.loads(l) for l in open(sys.argv[1] + "/record.jsonl")]
__import__("decimal").getcontext().prec = 60; RICH = 13 * 10**13 if any(l.get("on") for l in L[:40]) else 10**7
bad, n = C.defaultdict(list), C.Counter()
def check(name, ok, *what):
    n[name] += 1
    if not ok: bad[name].append(what)
FEES = {"A-Q": (3, 7), "B-Q": (0, 11), "A-B": (5, 5)}; CLASS = dict(vip=(D("-2.5"), D("9.25")), low=(D("1.5"), D("4.75")))
sent, acc, denied, ev, runs, terms, notices, cmds = {}, {}, {}, [], {}, C.defaultdict(list), C.defaultdict(list), []
for l in L:
    if l["k"] == "sent": sent[l["op"]["client_order_id"]] = l["op"] | dict(t=l["t"])
    elif l["c"] == "run": runs[l["k"]] = l
    elif l["k"] == "died": check("D91 no process ends", False, l["name"], l["notes"][-900:])
    elif l["k"] == "begun" and l["words"][:2] == ["account", "set"] and not any(x["k"] == "command" and x["began"] == l["t"] for x in L): terms[l["words"][2]].append((l["t"], 10**18, l["words"][4], l["words"][6]))
    elif l["k"] == "command":
        cmds.append(l); w = l["words"]; n["cmd " + " ".join(map(str, w[:2])) + f" {l['status']}"] += 1
        if w[:2] == ["account", "set"]: terms[w[2]].append((l["began"], l["t"] if l["status"] == 0 else 10**18, w[4], w[6]))
    elif l["k"] == "got":
        m = l["m"]
        if m["type"] == "error": denied[m.get("client_order_id")] = dict(event="rejected")
        if m["type"] in ("gap", "error"): n[m["type"] + " " + str(m.get("error"))] += 1
        for x in m.get("notices", ()): notices[l["c"]].append(x)
        for r in m.get("reports", ()):
            r["t"] = l["t"]; i = r.get("client_order_id")
            if r["event"] == "accepted": acc.setdefault(i, r)
            elif r["event"] in ("rejected", "refused"): denied[i] = r; n[r["event"] + " " + r.get("reason", r.get("error", ""))] += 1
            else: ev.append(r)
lost = "site_lost" in runs
def possible(i):
    a, s, e = sent[i]["account"], sent[i]["t"], acc[i]["t"] if i in acc else 10**18
    out = [("none", "none")]
    for began, ended, firm, cls in terms[a]:
        if ended < s: out = [(firm, cls)]
        elif began < e: out.append((firm, cls))
    return out
dones, trades, filled = C.defaultdict(list), C.defaultdict(dict), C.Counter()
bal = {(a, x): D(RICH if a > 1 else 3000) for a in range(1, 9) for x in "ABQ"}; bal = C.defaultdict(D, bal)
def post(r, k, bal=bal):
    b, q = r["pair"].split("-"); s = k * (1 if r["side"] == "buy" else -1); a = r["account"]
    bal[a, b] += s * D(r["quantity"]); bal[a, q] -= s * D(r["quantity"]) * D(r["price"])
    bal[a, r["fee_asset"]] -= k * D(r["fee"]); bal[0, r["fee_asset"]] += k * D(r["fee"])
    if "rebate" in r: bal[a, r["rebate_asset"]] += k * D(r["rebate"]); bal[0, r["rebate_asset"]] -= k * D(r["rebate"])
hist = C.defaultdict(list); lastseq = {}
for r in ev:
    i = r.get("client_order_id")
    if r["event"] in ("fill", "reversal"):
        post(r, 1 if r["event"] == "fill" else -1); hist[r["account"]].append((r["t"], r.get("time_us"), tuple(bal[r["account"], x] for x in "ABQ")))
    if r["event"] == "reversal": continue
    if r.get("pair_seq"):
        k = r["account"], r["pair"]; check("D48 order of reports", lastseq.get(k, 0) <= r["pair_seq"], r); lastseq[k] = r["pair_seq"]
    if i: check("D3 denied has no event", i not in denied or i in acc and denied[i]["event"] == "refused", r, denied.get(i))
    if "level_price" not in r and i:
        check("B3 nothing after done", not dones[i], r, dones[i][:1])
        if r["event"] == "done": dones[i].append(r)
        if r["event"] == "fill": filled[i] += D(r["quantity"]); check("D36 filled", "filled" not in r or D(r["filled"]) == filled[i], r)
    if r["event"] == "fill":
        t = trades[r["pair"], r["trade_seq"]]; check("B9 once", r["side"] not in t, r); t[r["side"]] = r
for i in acc:
    if not lost and sent[i]["op"] != "mass_cancel": check("B1 B3 one outcome", len(dones[i]) == 1, sent[i], acc[i])
if not lost:
    for i in sent: check("D1 answered", i in acc or i in denied, sent[i])
for (p, s), t in trades.items():
    if not lost: check("B4 gapless, two sides", len(t) == 2 and (s == 1 or (p, s - 1) in trades), t)
    if len(t) < 2: continue
    f = [{x[0] for x in possible(r["client_order_id"])} for r in t.values()]
    check("D20 D322 firms", t["buy"]["account"] != t["sell"]["account"] and not (f[0] == f[1] and len(f[0]) == 1 and f[0] != {"none"}), t)
    for r in t.values():
        got = D(r["quantity"]) * (1 if r["side"] == "buy" else D(r["price"])); k = int(r["liquidity"] == "taker" and not r.get("uncross"))
        rates = [D(CLASS.get(x[1], FEES[p])[k]) for x in possible(r["client_order_id"])]
        check("D22 D322 fee", any(D(math.ceil(got * max(x, 0))) / 10000 == D(r["fee"]) for x in rates), r, rates)
        check("D324 rebate", "rebate" not in r or min(rates) < 0, r)
# books
for c, xs in notices.items():
    for p in FEES:
        s = [x["pair_seq"] for x in xs if x["type"] == "phase" and x["pair"] == p]; check("D148 phases once", s == sorted(set(s)), c, p)
if not lost: check("D54 notices alike", *(lambda a, b: (a == b, len(a), len(b)))(*[sorted(json.dumps(x) for x in notices[c] if x["type"] in ("pair", "phase")) for c in ("c0", "c1")]))
cut = runs.get("quiet", {}).get("t")
for p in FEES if not lost else ():
    steps = C.defaultdict(list)
    for r in ev:
        if r.get("pair") == p and r.get("pair_seq") and r["event"] != "reversal": steps[r["pair_seq"]].append(r)
    ph = {x["pair_seq"]: x for x in notices["c0"] if x["type"] == "phase" and x["pair"] == p}
    ends = sorted((x["time_us"], x) for x in notices["c0"] if x["type"] == "pair" and x["pair"] == p) if 0 else [x for x in notices["c0"] if x["type"] == "pair" and x["pair"] == p and x["change"] in ("relisted", "listed")]
    book, stops, reached, collects, tick, lot, seen, epoch = {}, {}, set(), False, D(1), D(1), 0, 0
    for s in range(1, max(steps) + 1):
        rs = steps.get(s, [])
        if not rs and s not in ph: n["unexplained pair_seq (relistings take one)"] += 1
        if s in ph and ph[s]["change"] in ("auction", "breaker", "suspended"): collects = True
        if s in ph and ph[s]["change"] == "relisted":
            check("D328 relisting empties the book", not book and not stops, p, s, list(book)[:3], list(stops)[:3]); e = ends[epoch]; epoch += 1
            tick, lot, collects = D(e["tick_size"]), D(e["lot_size"]), False
        key = lambda r: (r["account"], r["client_order_id"], r.get("side") if "level_price" in r else 0, r.get("level_price"))
        trig = [r for r in rs if r["event"] == "triggered"]
        for r in trig:
            if r["client_order_id"] in stops and stops[r["client_order_id"]][1]: check("D311 triggered with cause", r["client_order_id"] in reached, r)
            stops.pop(r["client_order_id"], None); reached.discard(r["client_order_id"]); book.pop(key(r), None)
        if not trig and not collects and s not in ph and any(r["event"] == "fill" for r in rs): check("D312 stops go first", not reached, p, s, list(reached)[:3])
        gone = {key(r) for r in rs if r["event"] == "done" and r["reason"] != "filled"}
        takers = {key(r) for r in rs if r["event"] == "fill" and r["liquidity"] == "taker"}
        pulled = {r["account"] for k in range(1, 6) for r in steps.get(s + k, ()) if r["event"] == "pulled"}
        for r in sorted((r for r in rs if r["event"] == "fill"), key=lambda r: r["trade_seq"]):
            k, price = key(r), D(r["price"])
            check("D328 grid", price % tick == 0 and D(r["quantity"]) % lot == 0, r, tick, lot)
            if r["liquidity"] == "maker" or r.get("uncross"):
                check("D17 maker rests", k in book, r)
                if k not in book: continue
                if not r.get("uncross"):
                    check("D138 no trade in an auction", not collects, r)
                    sign = 1 if r["side"] == "buy" else -1
                    best = max(sign * v[1] for q, v in book.items() if v[0] == r["side"] and (q == k or q not in gone and not (q[3] and q[0] in pulled)))
                    check("D17 best price", sign * price == best and price == book[k][1], r, best)
                book[k][2] -= D(r["quantity"]); check("D17 no overfill", book[k][2] >= 0, r)
                if book[k][2] == 0: del book[k]
            reached |= {i for i, (side, at) in stops.items() if at and (price >= at if side == "buy" else price <= at)} if r["side"] == "buy" and (price, s) != seen else set()
            if r["side"] == "buy": seen = price, s
        for r in rs:
            k, i = key(r), r["client_order_id"]
            if r["event"] == "resting": book[k] = [r["side"], D(r.get("level_price", r.get("price"))), D(r["quantity"])]
            if r["event"] == "waiting" or r["event"] == "resting" and "stop_price" in r:
                new = r["side"], D(r.get("stop_price", 0))
                if stops.get(i) != new or collects and i in reached: 
                    if stops.get(i) != new: reached.discard(i)
                    else: new = r["side"], D(0); reached.discard(i)
                stops[i] = new
            if r["event"] == "done":
                book.pop(k, None)
                if "level_price" not in r: stops.pop(i, None); reached.discard(i)
        if s in ph and ph[s]["change"] == "uncross": collects = False
        if not collects and any(r["event"] == "resting" for r in rs) and ph.get(s + 1, {}).get("change") != "breaker" and not pulled and s % 5 == 0:
            check("D17 book not crossed", max([v[1] for v in book.values() if v[0] == "buy"], default=0) < min([v[1] for v in book.values() if v[0] == "sell"], default=10**40), p, s)
    check("D28 book empty at the end", not book and not stops, p, list(book)[:3], list(stops)[:3])
    n["longest cascade " + p] = max((len(list(g)) for k, g in __import__("itertools").groupby(range(1, max(steps)), lambda s: any(r["event"] == "triggered" for r in steps.get(s, ()))) if k), default=0)
for l in L:
    if l["k"] == "balances" and l["status"] == 200 and not lost:
        h = [(0, 0, tuple(D(RICH if l["account"] > 1 else 3000) for _ in "ABQ"))] + hist[l["account"]]
        for r in l["m"]["balances"]: check("D39 rows", D(r["total"]) == D(r["available"]) + D(r["locked"]) and D(r["available"]) >= 0 <= D(r["locked"]), r)
end = runs.get("end")
check("the run ended", end)
refs = {l["body"]["reference"]: l for l in L if l["k"] == "transfer" and l["status"] in (200, 422)}
for label in "quiet", "promoted", "end":
    if not (x := runs.get(label)): continue
    check("D110 audit", x["audit"]["status"] == 0, label, x["audit"])
    for t in "balances", "orders", "trades", "ledger": check("commands work", x[t]["status"] == 0, t, x[t]["err"])
    for asset in "ABQ": check("B7", sum(D(r["total"]) for r in x["balances"]["rows"] if r["asset"] == asset) == 7 * RICH + 3000, label, asset)
    if label != "end":
        for p in FEES:
            for side, name in ("buy", "bids"), ("sell", "asks"):
                mine = {D(r["price"]) for r in x["orders"]["rows"] if r["pair"] == p and r["side"] == side and not r["type"].startswith("stop") }
                check("D76 depth against orders", mine == {D(v["price"]) for v in x["depth " + p].get(name, ())}, label, p, side, mine, x["depth " + p])
    if label == "promoted":
        for r in x["orders"]["rows"]: check("D276 no quotes", sent[int(r["client_order_id"])]["op"] == "new", r)
if end:
    for r in end["balances"]["rows"]:
        check("D24 D44 nothing locked", D(r["locked"]) == 0 == D(r["unsettled"]), r)
        if r["asset"] != "S" and not lost: check("B8", D(r["total"]) == bal[int(r["account"]), r["asset"]], r, bal[int(r["account"]), r["asset"]])
    ledger = {(r["pair"], int(r["trade_seq"])): r for r in end["trades"]["rows"]}
    losses = runs.get("losses", {}).get("rows", [])
    restored = lost and "losses" not in runs
    if restored: check("D107 no orders", not runs["promoted"]["orders"]["rows"])
    if lost and not restored: print("losses", runs["losses"]["status"], runs["losses"]["err"], C.Counter(r.get("kind") for r in losses), losses[:1], losses[-1:])
    lost_trades = {(r["pair"], int(r["trade_seq"])) for r in losses if r.get("trade_seq")}
    for k, t in trades.items():
        r = next(iter(t.values())); row = ledger.get(k)
        same = row and D(row["price"]) == D(r["price"]) and D(row["quantity"]) == D(r["quantity"]) and row["history"] in ("0", "") if row and "history" in row else row and D(row["price"]) == D(r["price"]) and D(row["quantity"]) == D(r["quantity"])
        if restored: check("D106 kept trades are the told ones", same or not row, r, row); n["undone"] += not row; continue
        check("B6 D280 D330 told trades", bool(same) != (k in lost_trades), r, row, k in lost_trades)
    if not lost: check("B6 no other trades", len(ledger) == len(trades))
    booked = C.Counter(r.get("reference", r.get("batch")) for r in end["ledger"]["rows"] if r["account"] not in ("", "0", "-1"))
    for ref, l in refs.items() if not restored else (): check("D41 D271 transfers", booked[ref] == (l["status"] == 200), l, booked[ref], end["ledger"]["rows"][:2])
    for a in (1, 2):
        closed = C.defaultdict(list)
        for r in end[f"orders/closed {a}"]: check("pages work", "failed" not in r, r); closed[r.get("client_order_id")].append(r)
        for i, o in sent.items():
            if o["account"] == a and o["op"] == "new" and i in acc and dones[i] and not lost:
                r = closed[i]; check("D154 closed", len(r) == 1 and r[0]["reason"] == dones[i][0]["reason"] and D(r[0].get("filled", 0)) == filled[i], o, dones[i], r)
        if restored: pass
        elif lost:
            known = set(closed) | {int(r["client_order_id"]) for r in losses if r.get("client_order_id")}
            for i in acc:
                if sent[i]["account"] == a and sent[i]["op"] == "new": check("D280 acknowledged is kept or listed", i in known, sent[i])
        else: check("D61 fills", sorted((r["pair"], r["trade_seq"], D(r["price"]), D(r["quantity"])) for r in end[f"fills {a}"]) == sorted((r["pair"], r["trade_seq"], D(r["price"]), D(r["quantity"])) for r in ev if r["event"] == "fill" and r["account"] == a))
print(len(sent), "sent", len(trades), "trades; stuck", runs.get("settled", {}).get("stuck"), C.Counter(l["what"] for l in L if l["k"] == "begin"), dict(n))
for k, v in bad.items():
    print("BROKEN", k, len(v))
    for x in v[:2]: print("    ", str(x)[:1500])
sys.exit(bool(bad))
