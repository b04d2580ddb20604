"""Holds the record to the promises. Each check yields (promise, whether it held, the evidence)."""

import collections
import csv
import itertools
from datetime import datetime, timezone

from probes import RATE_LIMIT
from venue import BANK, MAKER, OPENING, PUBLIC_PAIRS, TAKER, VAULT

# How long after its time, counted from the end of any fault, a timer's cancel may be reported.
LATENESS = 2_000_000
# Members' clocks that agree this closely are followed at once.
TIME_TOLERANCE = 100_000
# Filled; refused; rested and cancelled; rested, and its cancel refused; refused, and its cancel rejected or refused.
FIRM_STORIES = ("0F", "R", "0/4", "0/R", "R/9", "R/R")
MATCHING = ("resting", "fill", "done")


def events(record, *kinds):
    return [report for report in record["report"] if report["event"] in kinds]


def rows(record, name):
    return list(csv.DictReader(record[name][0]["csv"].splitlines()))


def answers(record):
    ended = collections.Counter(report["client_order_id"] for report in events(record, "done"))
    for answer in record["answer"]:
        yield answer["promise"], answer["got"] in answer["allowed"], answer
        if answer["got"] != "duplicate_id":
            yield "outcomes", ended[answer["request"]["client_order_id"]] == (answer["got"] == "accepted"), answer
    for race in record["copies"]:
        firsts = sum(not answer.get("repeated") for _, answer in race["answers"])
        saved = all(status == 200 for status, _ in race["answers"])
        yield "once", saved and firsts <= 1 and ended[race["request"]["client_order_id"]] == 1, race
    for cleared in record["cleared"]:
        yield cleared["promise"], not cleared["left"], cleared
    asked = {m["id"]: m["state"] for m in record["stream"] if m["type"] == "reply" and m["op"] == "status"}
    told = {report["client_order_id"]: report["event"] for report in events(record, "accepted", "rejected")}
    for request in record["sent"]:
        number = request["client_order_id"]
        if asked.get(number) == "unknown":
            yield "unknown is final after ready", not ended[number], request
        elif number in told or number in asked:
            yield "outcomes", ended[number] == ("rejected" not in (told.get(number), asked.get(number))), request
        else:
            yield "outcomes", ended[number] <= 1, request
    for failure in record["failure"]:
        yield "progress", False, failure


def controls(record):
    done = {report["client_order_id"]: report for report in events(record, "done")}
    for timer in record["timer"]:
        end = done[timer["order"]]
        yield "timers", end.get("removal") == "disconnect" and end["at"] >= timer["not_before"], (timer, end)
        calm = max([timer["at"], *(fault["at"] for fault in record["fault"] if fault["began"] <= end["at"])])
        yield "timers are prompt", end["at"] <= calm + timer["timeout_ms"] * 1000 + LATENESS, (timer, end)
    for answer in record["answer"]:
        if "expires_at" in answer["request"] and (end := done.get(answer["request"]["client_order_id"])):
            ended = min(end["time_us"], end["at"] + record["skew_us"])
            yield "deadlines", end["reason"] == "expired" and ended >= answer["request"]["expires_at"], end
    passed = [call for call in record["rated"] if call["status"] == 200]
    for first, last in zip(passed, passed[5 * RATE_LIMIT:]):
        leaders = 1 + sum(f["began"] <= last["at"] and f["at"] >= first["sent"] for f in record["fault"])
        yield "rate limit", (last["at"] - first["sent"]) / 1e6 + leaders >= 4.95, (first, last)
    fees = {fill["client_order_id"]: int(fill["fee"]) for fill in events(record, "fill")}
    for change in record["fees"]:
        yield "new fees", all(fees.get(order) == fee for order, fee in change["due"]), change


def books(record, pair):
    """The levels after each pair_seq, from the traders' private reports alone."""
    steps = collections.defaultdict(list)
    for report in events(record, *MATCHING):
        if report.get("pair") == pair and "pair_seq" in report:
            steps[report["pair_seq"]].append(report)
    orders, after = {}, {0: {}}
    for seq in sorted(steps):
        for report in steps[seq]:
            number = report["client_order_id"]
            if report["event"] == "resting":
                orders[number] = [report["side"], report["price"], int(report["quantity"])]
            elif report["event"] == "done":
                orders.pop(number, None)
            elif report["liquidity"] == "maker":
                orders[number][2] -= int(report["quantity"])
        after[seq] = {}
        for side, price, quantity in orders.values():
            total, count = after[seq].get((side, price), (0, 0))
            after[seq][side, price] = total + quantity, count + 1
    return after


def levels(message):
    return {(side, level["price"]): (int(level["quantity"]), level["orders"])
            for side, name in (("buy", "bids"), ("sell", "asks")) for level in message[name]}


def market_data(record):
    for pair in PUBLIC_PAIRS:
        truth, feeds, updates = books(record, pair), {}, {}
        yield "stream has every pair_seq", sorted(truth) == list(range(len(truth))), pair
        trades = collections.defaultdict(list)
        for fill in events(record, "fill"):
            if fill["pair"] == pair and fill["liquidity"] == "taker":
                trades[fill["pair_seq"]].append([fill["trade_seq"], fill["price"], fill["quantity"], fill["side"]])
        for depth in record["depth"]:
            if depth["pair"] == pair:
                yield "depth", levels(depth) == truth.get(depth["seq"]), depth
        for message in (m for m in record["market"] if m.get("pair") == pair):
            seq, book = feeds.get(message["connection"], (None, {})) if message["type"] == "update" else (None, {})
            book = {level: size for level, size in {**book, **levels(message)}.items() if size[0]}
            feeds[message["connection"]] = message["seq"], book
            yield "feed's book", book == truth.get(message["seq"]), message
            if message["type"] == "update":
                yield "feed is joined", message["previous_seq"] == seq, message
                due = [t for n in range(message["previous_seq"], message["seq"]) for t in trades.get(n + 1, [])]
                got = [[t["trade_seq"], t["price"], t["quantity"], t["taker_side"]] for t in message["trades"]]
                yield "feed's trades", got == due, message
                content = {name: value for name, value in message.items() if name not in ("at", "connection")}
                yield "feeds agree", updates.setdefault(message["seq"], content) == content, message


def fill_key(fill):
    return fill["pair"], fill["trade_seq"], fill["account"], fill["price"], fill["quantity"]


def copies_of_fills(record):
    told = collections.Counter(map(fill_key, events(record, "fill")))
    copied, numbered = collections.Counter(), {}
    for message in record["fix"]:
        fields = message["fields"]
        if fields["35"] == "8":
            yield "FIX resends agree", numbered.setdefault(fields["34"], fields["17"]) == fields["17"], fields
            if fields["150"] == "F" and int(fields["34"]) == message["expected"]:
                copied[fix_key(fields)] += 1
    for fill in told | copied:
        yield "drop copy", told[fill] == copied[fill] == 1, fill
    undone = set(map(fill_key, events(record, "reversal")))
    for pages in record["pages"]:
        account = pages["account"]
        ledger = collections.Counter((fill_key({**fill, "account": account}), fill.get("reversed", False)) for fill in pages["fills"])
        due = collections.Counter((fill, fill in undone) for fill in told if fill[2] == account)
        yield f"all pages of {pages['path']}", ledger == due, (account, ledger - due, due - ledger)
    for read in record["fills"]:
        yield read["path"], all((p, n, read["account"], x, q) in told for p, n, x, q in read["fills"]), read
    for restored in record["restored"]:
        kept = {(pair, int(seq)) for pair, seq in restored["trades"]}
        for fill in events(record, "fill"):
            if fill["at"] < restored["began"]:
                yield "backup", (fill["pair"], fill["trade_seq"]) in kept, fill


def in_sequence(messages):
    return [m["fields"] for m in messages if int(m["fields"]["34"]) == m["expected"]]


def fix_key(fields):
    return fields["55"], int(fields["527"]), int(fields["1"]), fields["31"], fields["32"]


def feed_sides(record, kind):
    return [{**entry, **entry[side]} for entry in record["post-trade"] if entry["type"] == kind for side in ("maker", "taker") if side in entry]


def same(promise, due, got):
    due, got = collections.Counter(due), collections.Counter(got)
    for item in due | got:
        yield promise, due[item] == got[item], (item, due[item], got[item])


def reversals(record):
    logged = [row for row in rows(record, "operations") if row["kind"] == "reverse_trade"]
    done = {int(o["words"][-1]) for o in record["operation"] if o["words"][0] == "reverse" and o["code"] == 0}
    due = [fill_key(fill) for fill in events(record, "fill") if fill["pair"] == "Q1" and fill["trade_seq"] in done]
    yield "operations are logged once", len(logged) == len(done), logged
    absent = [report for message in record["absentee"] for report in message.get("reports", [])]
    for door, reports in ("stream", record["report"]), ("absent stream", absent):
        yield from same(f"reversals on the {door}", due, [fill_key(r) for r in reports if r["event"] == "reversal"])
        filled = set()
        for report in reports:
            if report["event"] == "fill":
                filled.add(fill_key(report))
            elif report["event"] == "reversal":
                yield "a reversal follows its fill", fill_key(report) in filled, report
    for door in "fix", "absent fix":
        sent = in_sequence(record[door])
        fills = {fields["17"] + fields["1"]: fix_key(fields) for fields in sent if fields.get("150") == "F"}
        yield from same(f"reversals by {door}", due, [fills.get(f["19"] + f["1"]) for f in sent if f.get("150") == "H"])
    yield from same("reversals in the post-trade feed", due, map(fill_key, feed_sides(record, "reversal")))


def trade_times(record):
    fills = events(record, "fill")
    whole = lambda fill: (*fill_key(fill), fill["client_order_id"], fill["fee"], fill["time_us"])
    yield from same("post-trade feed", map(whole, fills), map(whole, feed_sides(record, "trade")))
    times = {fill_key(fill): fill["time_us"] for fill in fills}
    for fields in in_sequence(record["fix"]) + in_sequence(record["absent fix"]):
        if fields.get("150") == "F":
            told = datetime.strptime(fields["60"], "%Y%m%d-%H:%M:%S.%f").replace(tzinfo=timezone.utc).timestamp() * 1e6
            yield "FIX has the trade's time", abs(told - times.get(fix_key(fields), 0)) <= 1000, fields
    sent, skew = {request["client_order_id"]: request["at"] for request in record["sent"]}, record["skew_us"] + TIME_TOLERANCE
    for fill in fills:
        yield "the venue's time is true", sent.get(fill["client_order_id"], 0) - skew <= fill["time_us"] <= fill["at"] + skew, fill


def notices(record):
    for wire in record["wire"]:
        firsts = sum(not answer.get("repeated") for _, answer in wire["answers"])
        yield "a wire applies once", all(status == 200 for status, _ in wire["answers"]) and firsts <= 1, wire
    due = [(VAULT, wire["reference"], wire["amount"]) for wire in record["wire"]]
    due += [(BANK, batch["reference"], batch["amount"] // batch["rows"]) for batch in record["transfer"] for _ in range(batch["rows"])]
    absent = [notice for message in record["absentee"] for notice in message.get("notices", [])]
    signs = {"deposit": 1, "withdrawal": -1}
    for door, heard in ("stream", record["notice"]), ("absent stream", absent), ("post-trade feed", record["post-trade"]):
        yield from same(f"transfers on the {door}", due, [
            (n["account"], n["reference"], int(n["amount"]) * signs[n["type"]]) for n in heard if n["type"] in signs and n["reference"] != "opening"])
    # Fees that are set to what they already were are no change.
    changes = sum(1 for kind in ("set_pair_state", "set_fees") for _ in itertools.groupby(
        row["detail"] for row in rows(record, "operations") if row["kind"] == kind and "Q1" in row["detail"]))
    for door in "fix", "absent fix":
        sent = in_sequence(record[door])
        news = [dict(word.split("=") for word in f["58"].split()) for f in sent if f.get("148") == "transfer"]
        yield from same(f"transfers by {door}", due, [(int(n["account"]), n["reference"], int(n["amount"])) for n in news if n["reference"] != "opening"])
        yield "changes to a pair are told once", sum(f["35"] == "f" and f["55"] == "Q1" for f in sent) == changes, (door, changes)
    for heard in record["notice"], absent:
        yield "changes to a pair are told once", sum(n["type"] == "pair" and n["pair"] == "Q1" for n in heard) == changes, changes


def claims(record):
    for claim in record["claim"]:
        yield claim["promise"], claim["got"] == claim["due"], claim
    for firm in record["firm"]:
        for story, (count, names) in firm["stories"].items():
            yield from [("a FIX request has one story", story in FIRM_STORIES, (story, count, names))] * count


def by_book(reports, *kinds):
    """Each account's events on each pair, in order, with the fields that no gap takes away."""
    names = "event", "client_order_id", "pair_seq", "trade_seq", "side", "price", "quantity", "liquidity", "fee"
    found = collections.defaultdict(list)
    for report in reports:
        if report["event"] in kinds and "pair_seq" in report:
            found[report["account"], report["pair"]].append({name: report.get(name) for name in names})
    return found


def fix_fills(messages):
    found = collections.defaultdict(list)
    for fields in in_sequence(messages):
        if fields.get("150") == "F":
            found[fields["1"], fields["55"]].append([fields[tag] for tag in ("17", "527", "31", "32", "54", "851", "12")])
    return found


def absences(record):
    heard, announced = [], set()
    for message in record["absentee"]:
        announced.update(message.get("pairs", []))
        for report in message.get("reports", []):
            heard.append(report)
            if report.get("missed"):
                yield "gaps are announced", report["pair"] in announced, report
    in_gap = False
    for fields in in_sequence(record["absent fix"]):
        in_gap = {"gap": True, "gap_closed": False}.get(fields.get("148"), in_gap)
        if fields.get("58") == "missed":
            yield "FIX gaps are announced", in_gap, fields
    for promise, due, got in [("fills after an absence", by_book(record["report"], "fill"), by_book(heard, "fill")),
                              ("FIX fills after an absence", fix_fills(record["fix"]), fix_fills(record["absent fix"]))]:
        for book in {*due, *got}:
            yield promise, got[book] == due[book], (book, len(got[book]), len(due[book]))


def reconciling(record):
    """The events from a cursor must be a run of the steady stream's, and the open orders what the earlier ones left."""
    everything = by_book(record["report"], *MATCHING)
    for read in record["reconciled"]:
        for book, following in by_book(read["reports"], *MATCHING).items():
            steady = everything[book]
            start = steady.index(following[0]) if following[0] in steady else 0
            left = {}
            for event in steady[:start]:
                if event["event"] == "resting":
                    left[event["client_order_id"]] = int(event["quantity"])
                elif event["event"] == "done":
                    left.pop(event["client_order_id"], None)
                elif event["liquidity"] == "maker":
                    left[event["client_order_id"]] -= int(event["quantity"])
            listed = {o["client_order_id"]: int(o["quantity"]) for o in read["orders"] if o["pair"] == book[1]}
            yield "open orders at a cursor", listed == left and steady[start:start + len(following)] == following, read


def money(record):
    reversals = [o for o in record["operation"] if o["words"][0] == "reverse"]
    reversed_trades = {int(o["words"][-1]) for o in reversals if o["code"] == 0}
    due = collections.defaultdict(lambda: OPENING)
    due[BANK, "GOLD"] += sum(transfer["amount"] for transfer in record["transfer"])
    due[VAULT, "COIN"] += sum(wire["amount"] for wire in record["wire"])
    for fill in events(record, "fill"):
        if fill["pair"] != "Q1" or fill["trade_seq"] not in reversed_trades:
            base = int(fill["quantity"]) * (1 if fill["side"] == "buy" else -1)
            due[fill["account"], "GOLD"] += base
            due[fill["account"], "COIN"] -= base * int(fill["price"])
            due[fill["account"], fill["fee_asset"]] -= int(fill["fee"])
    for answer in record["balances"]:
        promise = {BANK: "transfers", VAULT: "transfers", MAKER: "reversals", TAKER: "reversals"}.get(answer["account"], "balances")
        for row in answer["balances"]:
            yield promise, (int(row["total"]), row["locked"]) == (due[answer["account"], row["asset"]], "0"), answer
    logged = rows(record, "operations")
    for operation in record["operation"]:
        if operation["words"][:2] in (["key", "issue"], ["key", "revoke"]) and operation["code"] == 0:
            verb, name = operation["words"][1:3]
            found = [row for row in logged if verb in row["kind"] and name in row["detail"].replace(",", " ").replace(":", " ").split()]
            yield "operations are logged once", len(found) == 1, (operation, found)
    for command in record["ending"]:
        yield command["name"], command["code"] == 0, command


def judge(record):
    """Prints the verdict, and gives the number of violations."""
    checked, broken = collections.Counter(), collections.Counter()
    for check in answers, controls, market_data, copies_of_fills, reversals, trade_times, notices, claims, absences, reconciling, money:
        for promise, held, evidence in check(record):
            checked[promise] += 1
            broken[promise] += not held
            if not held and broken[promise] <= 3:
                print(f"VIOLATION of {promise}: {str(evidence)[:700]}")
    print("; ".join(f"{promise} {broken[promise]}/{count}" for promise, count in checked.items()))
    print(f"{broken.total()} violations in {checked.total()} checks, through {len(record['fault'])} faults")
    return broken.total()
