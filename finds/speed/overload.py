#!/usr/bin/env python3
"""Clients of every API, heavy and light, beside floods from `send` of both releases, on a cluster whose funds members are slowed by signals, among faults.
Run under `ns` from the product's root. Needs /tmp/tester1/{Engine,Validate,FIX44.xml}."""
import argparse, base64, collections, multiprocessing, random, re, struct, sys, select
sys.dont_write_bytecode = True
from rig import *
ap = argparse.ArgumentParser()
for name, default in dict(seed=1, seconds=45, partitions=1, mix="new", faults="", slow=1, flood=300000, heavy=1, keep=0, timer=0, conns=4).items(): ap.add_argument("--" + name, type=type(default), default=default)
O = ap.parse_args(); R = random.Random(O.seed); MAKER = 100

def workload(r, account):
    n = 0
    while True:
        n += 1; base = dict(account=account, pair="A-Q")
        if r.random() < 0.25: yield dict(op="new", client_order_id=n, side="buy", tif="ioc", price="100", quantity="1", **base); continue
        first = n; yield dict(op="new", client_order_id=n, side="buy", price="10", quantity="2", **base)
        if r.random() < 0.3: n += 1; yield dict(op="replace", client_order_id=n, target_client_order_id=first, price="10", quantity="1", **base)
        if r.random() < 0.95: n += 1; yield dict(op="cancel", client_order_id=n, target_client_order_id=first, **base)

def frame(r, op, data, final=True):
    mask = r.randbytes(4); n = len(data)
    head = bytes([op | 0x80 * final]) + (bytes([0x80 | n]) if n < 126 else b"\xfe" + struct.pack(">H", n))
    return head + mask + (int.from_bytes(data, "little") ^ int.from_bytes((mask * (n // 4 + 1))[:n], "little")).to_bytes(n, "little")

def websocket(c, key, account, window, end, timer):
    r = random.Random(account); work = workload(r, account); sent, events, notes, waiting, cursor, g = {}, [], [], {}, None, account % 2
    waits = []
    while time.time() < end + 110:
        try:
            s = socket.create_connection(c.address(g, "http"), 3); s.setsockopt(6, 1, 1); s.settimeout(8)
            s.sendall((f"GET /v1/stream?session=s{account}&accounts={account}{'&cursor=' + cursor if cursor else ''} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {':'.join(key)}\r\n"
                       "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n").encode())
            buf = b""
            while b"\r\n\r\n" not in buf:
                if not (got := s.recv(65536)): raise OSError("closed in the upgrade")
                buf += got
            head, buf = buf.split(b"\r\n\r\n", 1)
            if b" 101 " not in head: raise OSError(head[:12].decode() + buf[:60].decode())
            s.setblocking(False); out, part, ready, syncing, heard = bytearray(), b"", False, False, time.time()
            def put(ops):
                data = json.dumps(ops if len(ops) > 1 else ops[0], **r.choice([{}, dict(separators=(",", ":")), dict(indent=1)])).encode(); how = r.random()
                if how < 0.1: cut = r.randrange(len(data)); out.extend(frame(r, 1, data[:cut], False) + frame(r, 9, b"p") + frame(r, 0, data[cut:]))
                else: out.extend(frame(r, 2 if how < 0.15 else 1, data))
            while time.time() < end + 110:
                at = 0
                while len(buf) - at >= 2:
                    n, h = buf[at + 1] & 127, 2
                    if n >= 126: h = 4 if n == 126 else 10; n = int.from_bytes(buf[at + 2:at + h], "big")
                    if len(buf) - at < h + n: break
                    first, data = buf[at], buf[at + h:at + h + n]; at += h + n
                    if first & 15 == 9: out.extend(frame(r, 10, data)); continue
                    if first & 15 == 8: raise OSError("close " + data[2:].decode())
                    if first & 15 == 10: continue
                    part += data
                    if not first & 128: continue
                    m, part = json.loads(part), b""; cursor = m.get("cursor", cursor)
                    if m["type"] == "ready":
                        ready = True
                        if timer: put([dict(op="cancel_on_disconnect", account=account, timeout_ms=timer)])
                        for q, t in waiting.values(): put([q if q["op"] == "cancel" else q | dict(first_sent=int(t * 1e6))])
                    elif m["type"] == "reports":
                        for e in m["reports"]:
                            i = e["client_order_id"]; events.append((i, e["event"], e.get("reason") or e.get("error"), e.get("pair_seq"), e.get("trade_seq")))
                            if e.get("removal"): notes.append("removal " + e["removal"])
                            if e["event"] in ("accepted", "rejected", "refused") and i in waiting: waits.append(time.time() - waiting.pop(i)[1])
                    elif m["type"] == "reply" and m["op"] == "sync": return dict(sent=sent, events=events, notes=notes, wait=max(waits, default=0), ordered=True, again=len(notes) > 0)
                    elif m["type"] != "reply":
                        notes.append(str(m)[:140]); syncing &= m["type"] != "error"
                buf = buf[at:]
                if ready and time.time() < end and len(waiting) < window and len(out) < 100000:
                    for _ in range(1 if window < 100 else 10):
                        ops = [next(work) for _ in range(r.choice([1, 1, 3] if window < 100 else [1, 5, 50, 300]))]
                        for q in ops: sent[q["client_order_id"]] = q; waiting[q["client_order_id"]] = q, time.time()
                        put(ops)
                    if window < 100: time.sleep(0.02)
                if ready and time.time() >= end and not waiting and not syncing: syncing = True; put([dict(op="sync")])
                readable, writable, _ = select.select([s], [s] * bool(out), [], 0.01)
                if writable: del out[:s.send(out[:r.choice([3, 100, 1 << 16, 1 << 16])])]
                if readable:
                    if not (got := s.recv(1 << 20)): raise OSError("eof")
                    buf += got; heard = time.time()
                elif time.time() - heard > 15: raise OSError("silent")
        except OSError as e:
            notes.append(f"lost: {e}"); g = 1 - g; time.sleep(0.2)
            try: s.close()
            except Exception: pass
    return dict(sent=sent, events=events, notes=notes + ["NOT SYNCED"], wait=max(waits, default=0), ordered=True, again=True)

def http(c, key, account, window, end, timer):
    """One kept connection, with pipelining and split writes."""
    r = random.Random(account); work = workload(r, account); sent, events, notes, g, s, longest = {}, [], [], account % 2, None, 0
    while time.time() < end:
        batch = [next(work) for _ in range(r.choice([1, 1, 2, window]))]; t = time.time(); again = False
        sent |= {q["client_order_id"]: q for q in batch}
        while batch and time.time() < end + 110:
            try:
                if not s: s = socket.create_connection(c.address(g, "http"), 12); s.setsockopt(6, 1, 1); f = s.makefile("rb")
                data = b""
                for q in batch:
                    body = json.dumps({k: v for k, v in q.items() if k != "op"} | (dict(first_sent=int(t * 1e6)) if again and q["op"] != "cancel" else r.choice([{}, {}, dict(resent=False)]) if q["op"] != "cancel" else {})) + r.choice(["", "\n", " " * 3900])
                    heads = ["Host: x", "authorization: Bearer " + ":".join(key), r.choice(["Connection: Keep-Alive", "X_y: z", "Accept:*/*", "X-Empty:"])]
                    if r.random() < 0.1: heads.append("Transfer-Encoding: chunked"); body = f"{len(body):x}\r\n{body}\r\n0\r\n\r\n"
                    else: heads.append(r.choice(["Content-Length: %d", "CONTENT-LENGTH:%04d", "Content-Length: %d "]) % len(body))
                    r.shuffle(heads)
                    data += (f"POST /v1/{dict(new='orders', cancel='cancels', replace='replaces')[q['op']]}{r.choice(['', '', '?history=0'])} HTTP/1.1\r\n" + "\r\n".join(heads) + "\r\n\r\n" + body).encode()
                cut = r.randrange(len(data)); s.sendall(data[:cut]); time.sleep(r.choice([0, 0.001])); s.sendall(data[cut:])
                while batch:
                    if not (line := f.readline()): raise OSError("eof")
                    status, n = int(line.split()[1]), 0
                    while (line := f.readline().lower()).strip(): n = int(line.split()[1]) if line.startswith(b"content-length") else n
                    a = json.loads(f.read(n)); i = batch[0]["client_order_id"]
                    if status == 504 or status == 503 and again: raise OSError(f"{status} {a.get('error')}")
                    if a.get("client_order_id", i) != i or status not in (200, 422, 503, 429): notes.append(f"WRONG {status} {a} for {batch[0]}")
                    events.append((i, "accepted" if status == 200 else "rejected" if status == 422 else "refused", a.get("error"), None, None)); batch.pop(0)
            except OSError as e:
                notes.append(f"lost: {e}"); s = None; g = 1 - g; again = True; time.sleep(0.2)
        longest = max(longest, time.time() - t)
    time.sleep(3); stale = set()
    for i in {e[0] for e in events if e[1] == "accepted" and sent[e[0]].get("price")}:
        for attempt in range(100):
            try: state = api(c, key, f"status?account={account}&client_order_id={i}", gateway=attempt % 2)
            except OSError: state = {}
            if state.get("state") in ("open", "done"): break
            time.sleep(0.3)
        else: notes.append(f"WRONG status {i} {state}")
        if state.get("reason") == "stale": stale.add(i); notes.append("stale"); events.append((i, "done", "stale", None, None))
    return dict(sent=sent, events=events, notes=notes, wait=longest, blind=True, stale=stale)

def fix(c, key, account, window, end, timer):
    cfg, log = c.folder / f"fix{account}.cfg", c.folder / f"fix{account}.out"; a, b = c.address(account % 2, "fix"), c.address(1 - account % 2, "fix")
    cfg.write_text(f"[DEFAULT]\nConnectionType=initiator\nReconnectInterval=1\nStartTime=00:00:00\nEndTime=00:00:00\n[SESSION]\nBeginString=FIX.4.4\nSenderCompID=F{account}\nTargetCompID=KESTREL\n"
                   f"SocketConnectHost={a[0]}\nSocketConnectPort={a[1]}\nSocketConnectHost1={b[0]}\nSocketConnectPort1={b[1]}\nHeartBtInt=10\nLogonTimeout=20\nUseDataDictionary=Y\nDataDictionary=/tmp/tester1/FIX44.xml\n")
    subprocess.run(["setpriv", "--pdeathsig", "KILL", "/tmp/tester1/Engine", cfg, *key, *map(str, (account, end - time.time(), window, timer))], stdout=open(log, "w"))
    check = subprocess.run(["/tmp/tester1/Validate", "/tmp/tester1/FIX44.xml"], stdin=open(log), capture_output=True, text=True)
    sent, events, notes, raw, roots, times, longest, execs, resends = {}, [], ["WRONG " * check.returncode + check.stdout.strip()], {}, {}, {}, 0, set(), 0
    for line in open(log, errors="replace"):
        way, t, text = line.rstrip("\n").split(" ", 2)
        if way == "E":
            if re.search("Disconn|SYNC|Timed|eject|too low", text): notes.append(re.sub(r"\d+", "N", text))
            continue
        m = dict(f.split("=", 1) for f in text.split("\x01") if f)
        if way == "X": notes.append("WRONG the engine rejects: " + text)
        elif way == "R":
            if m["35"] in "35j": notes.append(f"{'WRONG ' * (m['35'] == '3')}35={m['35']} {m.get('58')} {m.get('371', '')}")
            if m["35"] in ("8", "9"):
                body = {k: v for k, v in m.items() if k not in ("9", "10", "52", "43", "122")}; resends += "43" in m
                if raw.setdefault(m["34"], body) != body: notes.append(f"WRONG resend {body} was {raw[m['34']]}")
        elif way == "S":
            i = m["11"]; roots[i] = roots[m["41"]] if "41" in m else i; times[i] = float(t)
            sent[i] = dict(op=dict(D="new", F="cancel", G="replace")[m["35"]], target_client_order_id=roots[i], price=m.get("44"))
        elif m["35"] in ("8", "9"):
            i, why = m["11"], m.get("58", "").split(" ")[0]
            if i not in sent: notes.append("WRONG unknown ClOrdID " + text); continue
            if i in times: longest = max(longest, float(t) - times.pop(i))
            if m["35"] == "9":
                events += [(i, "accepted", None, None, None), (i, "done", why, None, None)] if "pair_seq=" in m["58"] else [(i, "refused" if "retry=Y" in m["58"] else "rejected", why, None, None)]; continue
            if m["17"] in execs: notes.append("WRONG ExecID twice " + text)
            execs.add(m["17"]); kind = m["150"]
            if kind == "8": events.append((i, "refused" if "retry=Y" in m["58"] else "rejected", why, None, None)); continue
            seq = int(m["17"].split(".")[1]); sent[roots[i]].setdefault("id", int(m["37"]))
            if sent[roots[i]]["id"] != int(m["37"]): notes.append("WRONG OrderID " + text)
            if kind == "0": events.append((i, "accepted", None, seq, None))
            elif kind == "F": events += [(i, "fill", None, seq, int(m["527"])), (i, "done", "filled", None, None)]
            elif kind == "5" or sent[i]["op"] == "cancel": events += [(i, "accepted", None, seq, None), (i, "done", "applied", None, None)]
            if kind in "4C": events.append((roots[i], "done", why, None, None))
            if kind in "4C" and sent[i]["op"] != "cancel": notes.append("removal " + why)
        elif m["35"] == "j": events.append((m.get("379"), "doubt", None, None, None))
    return dict(sent=sent, events=events, notes=notes + [f"{resends} resends compared"], wait=longest, ordered=True)

def flood(c, key, accounts, launcher, count):
    name = c.folder / f"flood{accounts[0]}"; r = random.Random(accounts[0]); works = {a: workload(r, a) for a in accounts}
    results = {a: dict(sent={}, events=[], notes=[], wait=0, ordered=True) for a in accounts}
    columns = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id"
    with open(f"{name}.csv", "w") as f:
        print(columns, file=f)
        for n in range(count):
            q = next(works[a := r.choice(accounts)]); new = q["op"] == "new"; results[a]["sent"][q["client_order_id"]] = q
            print(0, a, q["op"], q["client_order_id"], "A-Q", "buy" * new, "limit" * new, q.get("tif", "gtc") * new, q.get("price", ""), q.get("quantity", ""), q.get("target_client_order_id", ""), sep=",", file=f)
    done = c.tool("send", "--file", f"{name}.csv", "--reports", f"{name}.out", "--speed", "max", "--connections", O.conns, "--json", "--key", c.dir / f"credentials/keys/{key[0]}.toml", by=launcher, check=False, timeout=400)
    say("send", "old" if launcher == OLD else "new", done.returncode, done.stdout.strip()[:200], re.sub("requests sent.*\n", "", done.stderr)[-300:])
    for e in csv.DictReader(open(f"{name}.out")):
        if e["event"] == "refused": results[int(e["account"])].setdefault("refused", set()).add(int(e["client_order_id"]))  # `send` tries those again.
        elif int(e["account"]) in results:
            results[int(e["account"])]["events"].append((int(e["client_order_id"]), e["event"], e["reason"], int(e["pair_seq"] or 0) or None, int(e["trade_seq"] or 0) or None))
    return results

def judge(result, book, trades):
    sent, wrong, tally = result["sent"], collections.defaultdict(list), collections.Counter()
    answers, dones, seqs, fills = collections.defaultdict(list), collections.defaultdict(list), {}, []
    for i, event, why, seq, trade in result["events"]:
        if event in ("accepted", "rejected", "refused", "doubt"): answers[i].append(event); tally[f"{event} {why or ''}".strip()] += 1
        elif event == "done": dones[i].append(why); tally[f"done {why}"] += why not in ("applied", "cancelled", "filled")
        if event == "fill": fills.append(trade)
        if seq and i in sent: seqs.setdefault(i, seq)
    taken = {i for i in sent if "accepted" in answers[i] or dones[i] or i in seqs}; doubt = {i for i in sent if "doubt" in answers[i]}
    cancelled = {q["target_client_order_id"] for i, q in sent.items() if q["op"] == "cancel" and i in taken}
    rests = {i for i in taken if sent[i]["op"] == "new" and sent[i]["price"] != "100"}
    for i, q in sent.items():
        if not answers[i] and i not in result.get("refused", ()): wrong["D1 no answer"].append(i)
        elif len(answers[i]) > 1 and not (result.get("again") and len(set(answers[i])) == 1) and i not in doubt: wrong["D1 two answers"].append((i, answers[i]))
        if i in taken and {"rejected", "refused"} & set(answers[i]): wrong["D3 denied and acted"].append((i, answers[i], dones[i]))
        if result.get("blind"): continue
        if len(dones[i]) > 1: wrong["B3 two dones"].append((i, dones[i]))
        if i in taken and not dones[i] and (i not in rests or i in cancelled): wrong["B3 no done"].append(i)
        if "too_late" in dones[i] and (t := q["target_client_order_id"]) in taken and dones[t] in ([], ["cancelled"]) and t not in result.get("refused", ()) and not any("removal" in n for n in result["notes"]): wrong["D10 too_late"].append(i)
    due = {sent[i].get("id", i) for i in rests if not dones[i] and i not in cancelled}
    if due != book: wrong["B1 the book differs"] = [sorted(due - book)[:4], sorted(book - due)[:4]]
    if result.get("blind"):
        if len(trades) != (n := sum(sent[i].get("price") == "100" for i in taken - result["stale"])): wrong["B6 trades"] = [len(trades), n]
    elif fills != trades: wrong["B9 fills"] = [len(fills), len(trades)]
    order = [(seqs[i], i) for i in sent if i in seqs and i not in result.get("refused", ())]
    if result.get("ordered") and (bad := [(a, b) for a, b in zip(order, order[1:]) if a[0] >= b[0]]): wrong["D11 order"] = bad
    for n in result["notes"]:
        if n.startswith("WRONG") or "NOT SYNCED" in n: wrong[n[:16]].append(n)
    return len(sent), +tally, {k: (len(v), v[:3]) for k, v in wrong.items()}

def faults(c, end):
    if O.faults == "shed":  # A gateway is lost, and comes back to find the other saturated.
        c.kill("gateway-1"); time.sleep(4); c.start("gateway-1"); return
    def leader(p):
        for n in c.members(p):
            try:
                if re.search(r"^kestrel_funds_leader\S* 1", urllib.request.urlopen(f"http://{c.processes[n]['metrics']}/metrics", timeout=2).read().decode(), re.M): return n
            except OSError: pass
        return R.choice(c.members(p))
    while O.faults and time.time() + 8 < end:
        time.sleep(R.uniform(2, 5)); kind = R.choice(O.faults.split(",")); p = R.randrange(O.partitions)
        name = leader(p) if "leader" in kind or kind == "link" else f"gateway-{R.randrange(2)}"; say("fault", kind, name)
        if kind == "link":  # Resets the gateways' connections to the leader.
            port = c.processes[name]["address"].split(":")[1]; pids = [c.running[f"gateway-{g}"].pid for g in (0, 1)]
            for line in subprocess.run(["ss", "-tnpH", f"dport = :{port}"], capture_output=True, text=True).stdout.splitlines():
                if any(f"pid={pid}," in line for pid in pids):
                    own = line.split()[3].split(":")[-1]
                    subprocess.run(["nft", f"add table inet t; add chain inet t c {{ type filter hook input priority 0; }}; add rule inet t c tcp sport {own} tcp dport {port} reject with tcp reset"], check=True)
        elif kind.startswith("pause"): c.pause(name); time.sleep(R.uniform(0.3, 4)); c.resume(name)
        else:
            slow = name in c.slow; c.slow -= {name}; c.kill(name, signal.SIGTERM if kind.startswith("stop") else signal.SIGKILL); time.sleep(R.uniform(0, 1)); c.start(name); time.sleep(5)
            if slow: c.slow |= {name}

def scenario():
    launcher = dict(new=lambda n: NEW, upgraded=lambda n: NEW, old=lambda n: OLD, oldgateways=lambda n: OLD if "gateway" in n else NEW, newgateways=lambda n: NEW if "gateway" in n else OLD,
                    half=lambda n: OLD if n.endswith("1") else NEW)[O.mix]
    with Cluster(O.partitions, NEW if O.mix == "new" else OLD, launcher, keep=O.keep, failure_timeout_ms=1000) as c:
        heavy, light, second = c.key("heavy"), c.key("light"), c.key("second"); c.fund(range(1, 101))
        request = urllib.request.Request("http://%s:%d/v1/orders" % c.address(0, "http"), json.dumps(dict(account=MAKER, client_order_id=1, pair="A-Q", side="sell", price="100", quantity="100000000")).encode(), {"Authorization": "Bearer " + ":".join(light)})
        urllib.request.urlopen(request).read()
        end = time.time() + O.seconds; jobs = {}
        plan = [(websocket, heavy, 8, O.timer), (websocket, light, 8, O.timer), (fix, heavy, 8, O.timer), (fix, light, 8, O.timer), (http, heavy, 20, 0), (http, light, 20, 0)]
        plan += O.heavy * [(websocket, heavy, 30000, 0), (websocket, second, 30000, 0), (fix, heavy, 5000, O.timer), (fix, second, 5000, 0)]
        def spawn(name, work, *words):
            def run():
                import pickle; pickle.dump(work(c, *words), open(c.folder / (name + ".pickle"), "wb"))
            (p := multiprocessing.Process(target=run, daemon=True)).start(); jobs[name] = p
        for account, (work, key, window, timer) in enumerate(plan, 1): spawn(f"{account} {work.__name__} {key[0]} {window}", work, key, account, window, end, timer)
        if O.flood:
            spawn("flood new", flood, heavy, list(range(20, 60)), NEW, O.flood); spawn("flood old", flood, second, list(range(60, 100)), NEW if O.mix == "new" else OLD, O.flood)
        say("trading"); time.sleep(3)
        if O.mix == "upgraded":
            def finalize(): time.sleep(5); say("finalize", c.tool("upgrade", "finalize", by=NEW, check=False).returncode); c.maker = NEW
            threading.Thread(target=finalize, daemon=True).start()
        if O.slow: c.duty = (0.003, 0.045 * O.slow); c.slow = set(c.members(0))
        faults(c, end); time.sleep(max(0, end - time.time())); c.slow = set(); say("faults are over")
        for p in jobs.values(): p.join()
        say("clients have ended"); c.settle()
        if O.timer: time.sleep(O.timer / 1000 + 1)
        books, trades, bad, total = collections.defaultdict(set), collections.defaultdict(list), False, 0
        for row in c.table("orders"): books[int(row["account"])].add(int(row["client_order_id"]))
        rows = c.table("trades")
        for row in rows: trades[int(row.get("taker_account") or row["buyer_account"])].append(int(row["trade_seq"]))
        if [int(row["trade_seq"]) for row in rows] != list(range(1, len(rows) + 1)): bad = True; print("BROKEN B4")
        import pickle
        for name in jobs:
            result = pickle.load(open(c.folder / (name + ".pickle"), "rb")); count, tally = 0, collections.Counter()
            for account, each in (result if "flood" in name else {int(name.split()[0]): result}).items():
                n, t, wrong = judge(each, books[account], trades[account]); count += n; tally += t
                if O.timer and account <= len(plan) and plan[account - 1][3] and not books[account]: wrong.pop("B1 the book differs", None)  # Its timer has emptied it at the end.
                if wrong and (bad := bad + 1) < 8: print("   BROKEN", name, account, str(wrong)[:500])
            total += count; print(name, count, f"wait {each['wait']:.1f}", dict(tally), dict(collections.Counter(n[:100] for n in each["notes"]).most_common(7)))
        audit = c.tool("audit", by=OLD if O.mix == "old" else NEW, check=False); print("audit", audit.returncode, audit.stdout[-200:], audit.stderr[-200:])
        print(subprocess.run("grep -i -h 'exception\\|invariant\\|bug\\|dropped' *.notes | cut -c1-220 | head -8", shell=True, cwd=c.folder, capture_output=True, text=True).stdout)
        c.keep |= bool(bad)
        return not bad and audit.returncode == 0, f"{total} requests, {len(rows)} trades"
conclude(scenario)
