"""Judges a record against the promises, by their ids in the list. It uses nothing of the product."""
import gc
import json
import re
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from dataclasses import replace
from datetime import datetime, timezone
from decimal import Decimal
from functools import cached_property
from itertools import accumulate, groupby, pairwise

import hazards
import makers
import markets
import payouts
import records
import stopping
from book import Book, cost, lock_of
from common import *

NEVER = 1 << 62
FULL_VIEWS = ("ws-watch0", "ws-watch1", "java-watch")
ALLOWED = set()
SPLIT_LEAD = 600_000  # After a split, stamps may be half a second ahead of the clock.


class Request:
    def __init__(self, e):
        self.q, self.client, self.door, self.life, self.sent, self.once = e["q"], e["c"], e["door"], e.get("life"), e["t"], e.get("once", True)
        self.id, self.op, self.account, self.pair = self.q["client_order_id"], self.q["op"], self.q["account"], self.q.get("pair")
        self.copies, self.answers, self.locks, self.locked_base, self.retried = 0, [], set(), 0, NEVER
        self.acked, self.ended, self.seq, self.time, self.outcome = NEVER, NEVER, None, None, None

    def got(self, kind):
        return [a for a in self.answers if a["kind"] == kind]

    @property
    def effect(self):
        return self.seq is not None or self.acked < NEVER

    @property
    def decided(self):
        """By when funds had accepted it. Its time is the order log's, if there is one, which is over a second later if it came late and so was `stale`."""
        late = self.outcome == "stale" and self.op != "quote" and self.time - self.sent > 900_000
        return min(self.acked, (self.time or 0) - 900_000 * late)

    @property
    def void(self):
        """From when it is certain to have had no effect."""
        refused = self.got("refused")
        return min([a["t"] for a in self.got("rejected") + refused[-1:] * (len(refused) >= self.copies)], default=NEVER)

    def __repr__(self):
        answers = [(a["t"], a["c"], a["kind"], a["reason"]) for a in self.answers][:6]
        return f"<{self.client} sent {self.q} at {self.sent}, {self.copies} copies; answers {answers}; pair_seq {self.seq} at {self.time}, {self.outcome}>"


class View:
    """What one client was told, in order."""

    def __init__(self, name):
        self.name, self.door, self.accounts, self.copy = name, None, None, False
        self.events, self.gaps, self.syncs, self.notices, self.changes, self.finished = [], [], [], [], [], False
        self.phases, self.ladders, self.phases_missed = [], [], []


def fix_time(text):
    return round(datetime.fromisoformat(text.replace("-", "T").replace(":", "")).replace(tzinfo=timezone.utc).timestamp() * 1000)


class Judge:
    def __init__(self, entries):
        self.checks, self.broken, self.sites, self.notes = Counter(), defaultdict(list), defaultdict(list), Counter()
        end = next((e["t"] for e in entries if e["k"] == "complete"), NEVER)
        self.entries = sorted((e for e in entries if e["t"] <= end), key=lambda e: e["t"])
        self.afterwards = [e for e in entries if e["t"] > end]
        self.kinds = defaultdict(list)
        for e in self.entries:
            self.kinds[e["k"]].append(e)
        self.options, self.settings = self.kinds["options"][0]["options"], self.kinds["options"][0]["settings"]
        self.requests, self.views, self.counts = {}, {}, defaultdict(int)
        self.process_changes = [e for e in self.entries if e["k"] in ("killed", "paused", "start", "resumed")]
        self.wrong_clock = min((e["t"] for e in self.kinds["clock"] if e["name"].startswith(("funds", "order"))), default=NEVER)
        self.old = None  # Upgrades are now from 0.7.0, whose library needs no allowance.
        self.activating, self.activated = (min((e["t"] for e in self.kinds[k] if not e.get("status")), default=NEVER) if self.old else 0 for k in ("activating", "activated"))
        # From when there may be an order log.
        self.several = self.activating and min((e["t"] for e in self.kinds["killed"] if self.options["partitions"] > 1), default=NEVER) if self.options["partitions"] > 1 else \
            min((e["t"] for e in self.kinds["procedure"] if e["words"][0] == "partition"), default=NEVER)

    def hold(self, promises, truth, why):
        self.counts[promises] += 1
        if not truth:
            text = why() if callable(why) else why
            caller = sys._getframe(1)
            self.sites[promises, f"{caller.f_code.co_name}:{caller.f_lineno}"].append(text)
            for promise in promises.split():
                self.broken[promise].append(text)
        return bool(truth)

    def known(self, name, promises, why):
        """A violation by a bug that has been reported. `--allow NAME` only counts it."""
        if name in ALLOWED:
            self.notes[f"allowed {name}"] += 1
        else:
            self.hold(promises, False, lambda: f"[{name}] {why()}")

    def view(self, name):
        return self.views.get(name) or self.views.setdefault(name, View(name))

    # Reading the record

    def answer(self, e, number, kind, reason=None, locked=None, own=True):
        r = self.requests.get(number)
        if not self.hold("D3", r, lambda: f"{e['c']} got an answer for a request that nobody sent: {e}"):
            return
        if kind == "accepted":
            r.acked = min(r.acked, e["t"])
            if locked is not None:
                r.locks.add(locked)
        if own:
            r.answers.append(dict(t=e["t"], c=e["c"], kind=kind, reason=reason, life=e.get("life"), start=e.get("start")))

    def read(self):
        self.alias, self.pair_names, self.asset_names = {}, {e["id"]: e["name"] for e in self.kinds["pair"]}, {e["id"]: e["name"] for e in self.kinds["asset"]}
        self.shards = {e["name"]: e["shard"] for e in self.kinds["pair"]}
        for e in self.kinds["sent"]:
            if e["door"] != "other_terms":
                number = e["q"]["client_order_id"]
                (self.requests.get(number) or self.requests.setdefault(number, Request(e))).copies += 1
                if e.get("again"):
                    self.requests[number].retried = min(self.requests[number].retried, e["t"])
        for e in self.kinds["ws"]:
            for x in e["m"].get("reports", ()):
                if x["event"] == "accepted" and re.fullmatch(r"t\d+", x.get("label", "")):
                    self.alias[x["client_order_id"]] = int(x["label"][1:])
        for e in self.kinds["fix"]:
            if e["m"].get("150") == "0" and e["m"].get("11", "").startswith("t"):
                self.alias[int(e["m"]["37"])] = int(e["m"]["11"][1:])
        self.reversals_told = defaultdict(list)
        saved = {}
        for e in self.entries:
            kind = e["k"]
            if kind in ("ws", "java", "fix", "answer"):
                getattr(self, "read_" + kind)(e)
            elif kind in ("stream", "session", "java_stream"):
                view = self.view(e["c"])
                view.door, view.copy = dict(stream="ws", session="fix", java_stream="java")[kind], e.get("copy")
                view.accounts = e.get("accounts") or list(range(e["first"], e["last"] + 1))
            elif kind == "finished":
                self.view(e["c"]).finished = e["t"]
            elif kind == "call" and e["op"] == "sync" and e["m"]["type"] == "reply":
                self.view(e["c"]).syncs.append((e["start"], e["t"]))
            elif kind == "java_gap":
                self.view(e["c"]).gaps.append(([p for p, s in self.shards.items() if s == e["shard"]], e["from_us"], e["to_us"], e["t"]))
            elif kind == "java_notice":
                self.view(e["c"]).notices.append((e["reference"], e["account"], self.asset_names.get(e["asset"]), e["units"]))
            elif kind == "java_phase":
                self.phase(e, e | dict(pair=self.pair_names.get(e["pair"])))
            elif kind == "checkpoint":
                saved[e["c"]] = len(self.view(e["c"]).events), len(self.view(e["c"]).notices), len(self.view(e["c"]).phases)
            elif kind == "life" and e["resumed"]:
                view = self.view(e["c"])
                self.view("dropped").events += view.events[saved[e["c"]][0]:]
                del view.events[saved[e["c"]][0]:], view.notices[saved[e["c"]][1]:], view.phases[saved[e["c"]][2]:]

    def phase(self, e, n):
        view = self.view(e["c"])
        view.phases.append(dict(t=e["t"], pair=n["pair"], what=("phase", n["change"], int(n["pair_seq"]), int(n.get("price", 0)), int(n.get("volume", 0))), time=n.get("time_us"),
                                ends=int(n.get("ends_at_us", 0)), missed=False, at=len(view.events)))

    def id(self, number):
        return self.alias.get(number, number)

    def read_answer(self, e):
        status, m = e["status"], e["m"]
        if e["door"] == "other_terms":
            if status not in (0, None, 408, 429, 503, 504):
                self.hold("D6", status == 409 and m.get("error") == "duplicate_id", lambda: f"other terms under a used id got {e}")
            return
        if status in (0, 408):
            self.requests[e["id"]].copies -= 1
        elif status is not None:
            kind = {200: "accepted", 403: "rejected", 409: "rejected", 422: "rejected", 429: "refused", 503: "refused", 401: "refused", 504: "unknown"}.get(status)
            self.hold("D57", kind and (status not in (429, 503) or m.get("error") in REFUSALS) and (status != 422 or m.get("error") not in REFUSALS), lambda: f"unexpected answer {e}")
            if status == 409 and m.get("error") == "too_old":
                kind = "too_old"
            self.answer(e, e["id"], kind or "unknown", m.get("error"), units(m["locked"]) if "locked" in m else None)

    def event(self, e, x, pair, fee, maker):
        number, kind = self.id(x["client_order_id"]), x["event"]
        if kind == "done" and not x.get("pair_seq"):
            if r := self.requests.get(number):
                r.counted, r.ended = x.get("cancelled", x.get("quantity")), min(r.ended, e["t"])
            return
        if kind == "pulled":
            what = x["removal"],
        elif kind == "done":
            what = x["reason"], x.get("removal") and x["removal"].removesuffix("_timer")
        else:
            what = x["side"], int(x.get("price", 0)), int(x["quantity"]), *((x["trade_seq"], maker, fee) if kind in ("fill", "reversal") else ())
        self.view(e["c"]).events.append(dict(t=e["t"], account=x["account"], pair=pair, what=(kind, number, x.get("pair_seq"), *what), time=x.get("time_us"),
                                             total=x.get("total"), filled=x.get("filled"), missed=x.get("missed"), detail=x.get("detail"), uncross=bool(x.get("uncross")),
                                             terms=conditions(x), public=x.get("public_id"), level=(x["side"], int(x["level_price"])) if "level_price" in x else None))

    def read_ws(self, e):
        m, view = e["m"], self.view(e["c"])
        if m["type"] == "gap":
            view.gaps.append((m["pairs"], m["from_us"], m["to_us"], e["t"]))
        elif m["type"] == "closing":
            self.notes[f"websocket closing {m['error']}"] += 1
            self.hold("D59", m["error"] not in ("history_ended", "malformed"), lambda: f"{e['c']} was closed with {m}")
        elif m["type"] == "error" and m.get("client_order_id") in self.requests and "id" not in m:
            self.answer(e, m["client_order_id"], {429: "refused", 503: "refused", 401: "refused", 504: "unknown"}.get(m["status"], "rejected"), m["error"])
        for n in m.get("notices", ()):
            if n["type"] == "pair":
                view.changes.append((n["pair"], n["change"], n["state"], n["maker_fee_bps"], n["taker_fee_bps"]))
            elif n["type"] == "phase":
                self.phase(e, n)
            else:
                view.notices.append((n["reference"], n["account"], n["asset"], units(n["amount"]) * (1 if n["type"] == "deposit" else -1)))
        for x in m.get("reports", ()):
            number = self.id(x["client_order_id"])
            if x["event"] in ("accepted", "rejected", "refused", "unknown"):
                own = number in self.requests and self.requests[number].client == e["c"]
                self.answer(e, number, "too_old" if x.get("reason") == "too_old" else x["event"], x.get("reason"), units(x["locked"]) if "locked" in x else None, own)
                if x["event"] == "accepted":
                    view.events.append(dict(t=e["t"], accepted=number))
                    if "locked_base" in x and number in self.requests:
                        self.requests[number].locked_base = units(x["locked_base"])
            else:
                self.event(e, x, x.get("pair"), fee_of(x), x.get("liquidity") == "maker")

    def read_java(self, e):
        x = e["m"]
        number = self.id(x["client_order_id"])
        if x["event"] in ("accepted", "rejected", "refused", "unknown"):
            own = number in self.requests and self.requests[number].client == e["c"]
            self.answer(e, number, x["event"], x.get("reason"), x["locked"], own)
            if x["event"] == "accepted" and x["locked_base"] and number in self.requests:
                self.requests[number].locked_base = x["locked_base"]
            self.view(e["c"]).events.append(dict(t=e["t"], **{"accepted" if x["event"] == "accepted" else "declined": number}))
        else:
            self.event(e, x, self.pair_names.get(x["pair"]), net_fee(x["fee"], x.get("rebate", 0)), x["maker"])
        if x["own"] and x["tag"] and x["event"] in ("accepted", "rejected", "refused"):
            self.hold("D49", x["tag"] == number, lambda: f"a report has another request's tag: {e}")

    def read_fix(self, e):
        m, view = e["m"], self.view(e["c"])
        kind, text, named = m["35"], m.get("58", ""), m.get("11") or m.get("379") or m.get("117")
        number = int(named.lstrip("t")) if named and re.fullmatch(r"t?\d+", named) else None
        own = number in self.requests and self.requests[number].client == e["c"]
        reason = text.split(" ")[0]
        self.hold("D73", kind != "3" and "bad" not in m, lambda: f"{e['c']} got a Reject of a good message, or a garbled one: {m}")
        if kind == "B" and m["148"] == "gap":
            view.gaps.append([list(PAIRS), 0, NEVER, e["t"]])
        elif kind == "B" and m["148"] == "gap_closed" and view.gaps:
            view.gaps[-1][2] = e["t"] + SPLIT_LEAD
        elif kind == "B" and m["148"] == "phases_missed":
            view.phases_missed.append(e["t"])
        elif kind == "B" and m["148"] == "transfer":
            f = dict(word.split("=") for word in text.split())
            view.notices.append((f["reference"], int(f["account"]), f["asset"], units(f["amount"])))
        elif kind == "f":
            f = dict(word.split("=") for word in text.split()[1:])
            if "pair_seq" in f:
                self.phase(e, f | dict(pair=m["55"], change=reason))
            else:
                view.changes.append((m["55"], reason, f.get("state"), int(f["maker_fee_bps"]), int(f["taker_fee_bps"])))
        elif kind == "AI" and (seq := re.search(r"pair_seq=(\d+)", text)):
            view.ladders.append((int(m["1"]), m["55"], int(seq[1]), number, reason, m["297"]))
            if own:
                self.answer(e, number, "accepted", reason)
        elif kind == "AI":
            self.answer(e, number, "refused" if "retry=Y" in text or reason in REFUSALS else "rejected", reason)
        elif kind == "j" and m.get("372") in ("F", "G") and "retry=Y" in text and reason in REFUSALS:
            self.answer(e, number, "refused", reason)  # in an OrderCancelReject's place
        elif kind == "j":
            self.answer(e, number, "stale_copy" if reason.startswith("stale") else "rejected", text)
        elif kind == "r" and m["531"] != "0" or kind == "9" and "pair_seq=" in text:
            self.answer(e, number, "accepted", reason if kind == "9" else None, own=own)
        elif kind in ("9", "r") or m.get("150") == "8":
            self.answer(e, number, "refused" if "retry=Y" in text or reason in REFUSALS else "too_old" if reason == "too_old" else "rejected", reason)
        elif kind == "8" and m["150"] != "I":
            how, order, seq = m["150"], self.id(int(m["37"].split(".")[0])), m["17"].split(".")[1]
            if own and (how == "0" or m["11"] != m.get("41", m["11"]) and (how == "5" or how == "4" and reason == "cancelled")):
                self.answer(e, number, "accepted", None, units(text.split()[0][7:]) if text.startswith("locked=") else None)
            side = "buy" if m["54"] == "1" else "sell"
            if how in "FH":
                what = "fill" if how == "F" else "reversal", order, int(seq), side, int(m["31"]), int(m["32"]), int(m["527"]), m.get("851") == "1", net_fee(units(m["12"]), -units(m.get("137", 0)))
            elif how == "D" and reason == "resting":
                return self.notes.update(["FIX reports of an unusual public id"])
            else:
                what = dict(triggered="triggered", filled="done", short_lock="resting")[reason] if how == "D" else dict([("0", "new"), ("5", "replaced")]).get(how, "done"), order, int(seq)
            view.events.append(dict(t=e["t"], account=int(m["1"]), pair=m["55"], what=what, m=m, missed=reason == "missed", level=(side, int(m["37"].split(".")[2])) if "." in m["37"] else None,
                                    detail=dict(word.split("=") for word in m.get("355", "").split()).get("detail"), uncross=m.get("625") == "auction"))

    # The books

    def commands(self, *first):
        return [e for e in self.kinds["commanded"] if tuple(e["words"][:len(first)]) == first]

    def rates(self, r):
        """The maker's and taker's rates, in hundredths of a basis point, with which a request can have been accepted. None stands for its pair's."""
        def possible(first, commands, value):
            changes = [(0, 0, first)] + [(e["start"], e["t"] if e["status"] == 0 else NEVER, value(e["words"])) for e in commands]
            return [x for start, _, x in changes[max(n for n, c in enumerate(changes) if c[1] < r.sent):] if start < r.acked]

        names = possible("none" if self.old else CLASSED.get(r.account, "none"), self.commands("account", "set", str(r.account)), lambda words: words[4])
        return {rates and tuple(int(Decimal(x) * 100) for x in rates) for name in names for rates in possible(CLASSES.get(name), self.commands("fees", "class", name), lambda words: words[4::2])}

    def fee(self, book, trade, order, maker, quantity, price, before):
        received, paid = (quantity * UNIT * x for x in ((1, price) if order.side == "buy" else (price, 1)))
        sent, changes = self.requests[book.cause].sent if book.cause else book.time - SPLIT_LEAD, self.fee_changes[book.pair]
        since = max((n for n, (_, end, _) in enumerate(changes) if end < sent), default=0)
        order.rates, due = order.rates or self.rates(self.requests[order.id]), []
        for rates in order.rates:
            for both in [rates] if rates else [(bps[0] * 100, bps[1] * 100) for start, _, bps in changes[since:] if start < self.told_seq[book.pair, book.seq]]:
                rate = both[not maker and not book.crossing]
                due.append((-(-received * rate // 10 ** 6) if rate >= 0 else 0 if book.crossing else -min(before[0], paid * -rate // 10 ** 6), rates))
        told = self.fees.get((book.pair, trade, maker), due[0][0])
        if self.hold("D22" + " D86" * (since > 0) + " D142" * book.crossing + " D322 D324" * (order.rates != {None}), any(told == fee for fee, _ in due),
                     lambda: f"trade {trade} of {book.pair} has a fee of {told}, where one of {due} was due, for {self.requests[order.id]}"):
            order.rates = {rates for fee, rates in due if fee == told}
        self.notes["rebates"] += isinstance(told, int) and told < 0
        return told if isinstance(told, int) else told[0]

    def may_be_late(self, r):
        """Whether the order log can have had the request over a second late, or after a halt that it raced."""
        closings = [e for e in self.commands("pair", "state", r.pair) + self.commands("venue", "halt") if {"halt", "halted", "cancel-only", "post-only"} & set(e["words"])]
        return r.time > self.several and (r.time - r.sent > 900_000 or any(e["start"] < r.time + SPLIT_LEAD and r.sent < e["t"] for e in closings))

    def enter_stop(self, book, group):
        """Runs a pair_seq in which a stop has its turn. Returns False for any other."""
        first, due = group[0]["what"], book.queue[0] if book.queue and not book.phase else None
        if not due and first[0] != "triggered":
            return False
        if self.hold("D311 D312 D16", due and first[:2] == ("triggered", due.id), lambda: f"pair_seq {book.seq} of {book.pair} is {group[0]}, where the queue of stops was {book.queue[:3]}, after a trade at {book.last}"):
            stale = group[-1]["what"][3] == "stale"
            self.notes["stops that entered"] += 1
            if stale:
                self.hold("D313", due.tif != "post_only" and any(e["start"] < book.time + SPLIT_LEAD and book.time < e["t"] + 50e6 for e in self.commands("pair", "state", book.pair, "post-only")),
                          lambda: f"a stop ended as stale, though its pair was not post-only: {group}")
            book.enter(stale)
        return True

    def replay(self):
        groups, self.fees, self.told_seq, self.told_trade = {}, {}, defaultdict(lambda: NEVER), defaultdict(lambda: NEVER)
        for view in self.views.values():
            mine = defaultdict(list)
            for x in view.phases + view.events:
                if "what" not in x or x["what"][0] == "reversal":
                    continue
                what = x["what"]
                self.told_seq[x["pair"], what[2]] = min(self.told_seq[x["pair"], what[2]], x["t"])
                if what[0] == "fill":
                    self.told_trade[x["pair"], what[6]] = min(self.told_trade[x["pair"], what[6]], x["t"])
                    self.fees.setdefault((x["pair"], what[6], what[7]), what[8])
                if view.name in FULL_VIEWS and not x["missed"] and not (self.old and view.door == "java"):
                    mine[x["pair"], what[2]].append(x)
            groups = mine | groups
        self.fee_changes = {p: [(0, 0, PAIRS[p][2:4])] + [(e["start"], e["t"] if e["status"] == 0 else NEVER, (int(e["words"][4]), int(e["words"][6])))
                                                         for e in self.commands("pair", "fees", p)] for p in PAIRS}
        self.books, self.due, self.depths, self.removals, self.blind = {}, defaultdict(list), {}, [], False
        self.groups, self.phases, self.pulls, self.all = groups, defaultdict(list), [], defaultdict(list)
        for pair in PAIRS:
            book = self.books[pair] = Book(pair, self.fee, lambda *args: makers.value_trips(self, *args), set() if self.old else FIRM)
            self.depths[pair, 0], self.depths[pair, 0, "auction"], before = book.depth(), None, 0
            for seq in range(1, max((s for p, s in self.told_seq if p == pair), default=0) + 1):
                group = groups.get((pair, seq))
                if not group and any(pair in g[0] for name in FULL_VIEWS for g in self.view(name).gaps) and all(self.view(name).gaps for name in FULL_VIEWS[:2 if self.old else 3]):
                    self.blind = True
                    return
                if not self.hold("D16", group, f"nobody was told of pair_seq {seq} of {pair}"):
                    self.blind = True
                    return
                # Since 0.8, what the firm's rule ends for another account follows the arriving order's own events.
                cut = len(group)
                while cut and group[cut - 1]["what"][0] == "done" and group[cut - 1]["what"][3] == "self_trade" and group[cut - 1]["account"] == group[-1]["account"]:
                    cut -= 1
                trailing = []
                if 0 < cut < len(group) and {group[cut - 1].get("account"), group[-1]["account"]} == set(FIRM):
                    group, trailing = group[:cut], group[cut:]
                last, time = group[-1]["what"], group[-1]["time"]
                self.hold("D63", time >= before, f"the time of {pair} goes back at pair_seq {seq}")
                before = time
                book.begin(seq, time, None)
                book.cuts_levels = time > self.activated or time > self.activating and any(x.get("detail") == "short_lock" for x in group)
                if makers.step(self, book, group):
                    group = [x for x in group if x["what"][0] != "phase"]
                elif self.enter_stop(book, group):
                    pass
                elif last[0] == "done" and last[4] and group[-1]["level"] and (levels := book.ladder(group[-1]["account"])):
                    self.removals.append((max(levels, key=lambda o: o.id), pair, seq, time, last[4]))
                    book.pull(group[-1]["account"], last[4])
                elif last[0] == "done" and last[4] and last[1] in book.open:
                    self.removals.append((book.open[last[1]], pair, seq, time, last[4]))
                    book.finish(book.open[last[1]], "expired" if last[4] == "expiry" else "cancelled", last[4])
                else:
                    r = self.requests.get(last[1])
                    if not self.hold("D16", r and r.pair == pair and r.op != "mass_cancel", lambda: f"no request explains pair_seq {seq} of {pair}: {group}") or \
                            not self.hold("D4 D16 B3" + {"fix": " D67", "java": ""}.get(r.door, " D5"), r.seq is None or (r.op, r.door) == ("quote", "fix") and r.copies > 1,
                                          lambda: f"{r} also has pair_seq {seq}"):
                        self.blind = True
                        return
                    r.seq, r.time, book.cause = r.seq or seq, r.time or time, r.id
                    r.acked = min(r.acked, self.told_seq[pair, seq])
                    stale = last[0] == "done" and last[3] == "stale"
                    self.hold("D63" + " D101" * (r.sent > self.wrong_clock), r.sent - 100_000 < time < self.told_seq[pair, seq] + SPLIT_LEAD + 100_000, lambda: f"{r} has a time outside its life")
                    if r.op == "quote":
                        book.quote(r.q, (max(r.locks, default=0), r.locked_base), last[3])
                        r.was_tripped = r.account in book.tripped
                    else:
                        book.request(r.q, max(r.locks, default=0), stale)
                        if stale:
                            self.notes["requests that ended as stale"] += 1
                            self.hold("D334", self.may_be_late(r), lambda: f"stale, though it was not late: {r}")
                    if book.could_be_stale and time > self.several and seq == r.seq:
                        self.hold("D334", time < r.acked + 1_100_000 + SPLIT_LEAD * self.options["split"], lambda: f"matched over a second after its acknowledgement at {r.acked}, and not stale: {r}")
                due = [h.what[:4] + (None,) if h.what[0] == "done" else h.what for h in book.out if h.what[0] not in ("new", "replaced")]
                group = group + trailing
                due.sort(key=lambda w: any(w[:2] == x["what"][:2] for x in trailing))
                got = [x["what"][:4] + (None,) if x["what"][0] == "done" else x["what"] for x in group]
                r = self.requests.get(book.cause)
                rules = "B12" + (" D140 D141 D142" if book.crossing else " D124 D125 D126 D127 D128 D129 D134" if r and r.op == "quote" else " D138 D139" if book.phase else " D21" if not r or r.op != "new" else " D17 D18" if "price" in r.q else " D19") + " D20" * any(w[3] == "self_trade" for w in due) + " B4 B5" * any(w[0] == "fill" for w in due)
                rules += " D144 D145" * (pair in BREAKERS and any(w[0] == "fill" for w in due + got)) + " D132" * any(h.level and h.what[0] == "fill" for h in book.out)
                rules += "".join(" " + rule for rule in sorted(book.rules))
                if not self.hold(rules, due == got, lambda: f"pair_seq {seq} of {pair}, caused by {r}: due {due}, got {got}"):
                    self.blind = True
                    return
                for h in book.out:
                    if h.what[0] == "done":
                        h.what = h.what[:4] + (next(x["what"][4] for x in group if x["what"][:2] == h.what[:2]),)
                        if not h.level and not self.requests[h.what[1]].outcome:
                            self.requests[h.what[1]].outcome, self.requests[h.what[1]].ended = h.what[3], self.told_seq[pair, seq]
                    self.due[h.account, pair].append(h)
                    self.all[pair].append(h)
                self.depths[pair, seq, "auction"] = book.phase and (book.phase, *book.indication())
                self.depths[pair, seq], self.depths[pair, seq, "orders"] = book.depth(), book.queues()
            self.hold("D35", not book.late, lambda: f"orders traded at or after their expiry (id, time, expiry): {book.late[:3]}")

    # Requests

    def windows(self, do, undo):
        """For each command that closes something: (its start, its end, the start of the opening, that one's end)."""
        found = []
        for e in self.commands(*do):
            back = next((u for u in self.commands(*undo) if u["start"] > e["start"]), None)
            found.append((e["start"], e["t"] if e["status"] == 0 else NEVER, back["start"] if back else NEVER, back["t"] if back else NEVER))
        return found

    def most_needed(self, r, order):
        """The most that a replace can need. An `oco` keeps the stop limit price that it leaves out, which is within two ticks of the first."""
        price = max(int(r.q.get("price", 0)), int(r.q.get("stop_limit_price", int(order.q.get("stop_limit_price", -2)) + 2)))
        return cost(order.q["side"], price, int(r.q["quantity"]))

    def judge_requests(self):
        frozen = self.windows(("account", "freeze"), ("account", "unfreeze"))
        halts = self.windows(("venue", "halt"), ("venue", "open"))
        states = {(p, s): self.windows(("pair", "state", p, s), ("pair", "state", p, "open")) for p in PAIRS for s in ("halted", "cancel-only", "post-only", "auction")}
        targeting = defaultdict(list)
        for r in self.requests.values():
            targeting[r.q.get("target_client_order_id")].append(r)
        given_up = {e["id"] for e in self.kinds["given_up"]}
        last_life = {e["c"]: e["life"] for e in self.kinds["life"]}
        for r in self.requests.values():
            view, rejected, refused = self.view(r.client), r.got("rejected"), r.got("refused")
            door = {"fix": " D67", "java": " D1", "http": " D57 D5"}.get(r.door, " D5")
            if r.acked < NEVER and r.op != "mass_cancel":
                self.hold("B1 B3", r.seq is not None, lambda: f"acknowledged, and never matched: {r}")
            if rejected:
                self.hold("D3" + door + " D116" * (rejected[0]["reason"] == "not_received"), not r.effect, lambda: f"rejected, and yet accepted: {r}")
                self.hold(door, len({a["reason"] for a in rejected}) == 1, lambda: f"two different rejections: {r}")
            if refused and (len(refused) >= r.copies or r.door in ("fix", "java")):
                self.hold("D3 B11" + " D67" * (r.door == "fix"), not r.effect, lambda: f"every copy was refused, and yet it was accepted: {r}")
            for a in refused:
                self.notes[f"refused {'a cancel' if r.op == 'cancel' else 'an order'} as {a['reason']}"] += 1
            for a in r.got("too_old"):
                self.hold("D7", a["t"] > r.sent + 55e6, lambda: f"too_old within 55 s: {r}")
            for a in r.got("stale_copy"):
                self.hold("D69", a["t"] > r.sent + 49e6 and not r.effect, lambda: f"a FIX copy was called stale: {r}")
            if r.id in given_up:
                self.hold("D60", not r.effect, lambda: f"unknown after ready, never sent again, and yet accepted: {r}")
            if r.door == "fix":
                self.hold("D67", len([a for n, a in enumerate(r.answers) if not (n and r.op == "quote" and a["reason"] == "too_late" and r.copies > n)]) <= 1, lambda: f"answered twice: {r}")
            gapped = any(g[3] > r.sent for g in view.gaps)
            if view.finished and r.id not in given_up and (r.door != "java" or r.life == last_life[r.client]) and not (r.door == "fix" and gapped):
                self.hold("D68" if r.door == "fix" else "D1", any(a["kind"] != "unknown" for a in r.answers), lambda: f"never answered: {r}")
            if r.door == "java" and r.got("unknown") and r.effect and not gapped and r.client != "java-timer":
                self.hold("D49", False, lambda: f"reported as UNKNOWN with no gap, and it was accepted: {r}")
            if r.op == "cancel":
                self.hold("D9", not rejected, lambda: f"a cancel was rejected: {r}")
            if rejected:
                a = rejected[0]
                during = lambda spans: any(w[0] < a["t"] and r.sent < w[3] for w in spans)
                cause = {"insufficient_funds": r.op in ("new", "replace"), "stale": a["t"] + SPLIT_LEAD > r.q.get("valid_until", NEVER),
                         "account_frozen": r.account == FROZEN and during(frozen), "bad_time": a["t"] + SPLIT_LEAD > r.q.get("expires_at", NEVER),
                         "pair_cancel_only": during(states.get((r.pair, "cancel-only"), ())), "pair_post_only": during(states.get((r.pair, "post-only"), ())),
                         "not_received": r.retried < a["t"] and r.op != "cancel", "overtaken": any(c.sent < a["t"] for c in targeting[r.id]),
                         "pair_auction": a["reason"] == "pair_auction" and r.op == "new" and not hazards.stays(r) and (during(states[r.pair, "auction"]) or makers.collected(self, r, a["t"])),
                         "protection_tripped": a["reason"] == "protection_tripped" and makers.may_have_tripped(self, r, a["t"]),
                         "forbidden": r.client.startswith("temp"), "bad_key": r.client.startswith("temp")}.get(a["reason"])
                self.hold({"stale": "D34", "duplicate_id": "D6", "pair_auction": "D138", "protection_tripped": "D134"}.get(a["reason"], "D12"), cause, lambda: f"rejected with no cause: {r}")
            if (r.op in ("new", "replace") or makers.has_levels(r) and r.outcome == "applied") and (r.effect or r.answers):
                closed = halts + states[r.pair, "halted"] + states[r.pair, "cancel-only"] + frozen * (r.account == FROZEN) + states[r.pair, "post-only"] * (r.q.get("tif") != "post_only" and r.op != "quote")
                if any(w[1] < r.sent and min(r.acked, r.void) < w[2] for w in closed):
                    self.hold("D86", not r.effect, lambda: f"accepted while its pair, account or venue was closed: {r}")
            if r.seq is None:
                continue
            if "valid_until" in r.q and (r.op != "quote" or makers.has_levels(r) and r.outcome == "applied"):
                self.hold("D34", r.sent <= r.q["valid_until"], lambda: f"sent after its valid_until, and accepted: {r}")
                self.notes["stamped over 0.1 s after its valid_until"] += r.time > r.q["valid_until"] + 100_000
            if r.op == "quote":
                continue
            target = self.requests.get(r.q.get("target_client_order_id"))
            if target and target.op == "new" and target.once and r.once and r.outcome == "too_late":
                self.hold("D8", not target.seq or target.seq < r.seq, lambda: f"{r} ended too_late, and then came {target}")
            due = lock_of(r.q) if r.op == "new" else 0 if r.op in ("cancel", "protect") else None
            most = self.most_needed(r, target) if r.op == "replace" and target and target.op == "new" else NEVER
            self.hold("D23", len(r.locks) <= 1 and all(lock == due if due is not None else lock <= most for lock in r.locks), lambda: f"locked {r.locks}, where {due} was due: {r}")
            if target and target.seq is not None and target.client == r.client and r.door != "http":
                self.hold("D10" if target.copies == 1 else "D8", target.seq < r.seq, lambda: f"{r} overtook its target {target}")
        last = {}
        for r in sorted((r for r in self.requests.values() if r.seq and r.op != "cancel" and r.door != "http" and r.copies == 1), key=lambda r: r.sent):
            key = r.client, r.account, r.pair, r.life if r.client == "ws-timer" or r.client == "java-timer" else 0
            if key in last:
                self.hold("D11", last[key].seq < r.seq, lambda: f"{r} overtook {last[key]}")
            last[key] = r
        for e in self.kinds["telling"]:
            told = [self.requests[n] for n in e["ids"]]
            if all(r.copies == 1 and r.answers and not r.got("refused") for r in told):
                short = [r for r in told if r.answers[0]["reason"] == "insufficient_funds"]
                self.hold("D12", not short, lambda: f"cancel, then spend, was rejected: {short}")
        for e in self.kinds["java_failure"]:
            self.notes[f"java failure {e['code']}"] += e["current"]
            self.hold("D48", not e["current"] or e["code"] == "cursor_expired" and self.view(e["c"]).gaps, lambda: f"a client of the library failed: {e}")
        ready, resumed = ({(e["c"], e["life"]): e["t"] for e in self.kinds[kind]} for kind in ("ready", "life"))
        saved = defaultdict(list)
        for e in self.kinds["checkpoint"]:
            saved[e["c"]].append(e["t"])
        for r in self.requests.values():
            if r.door == "java" and (fence := ready.get((r.client, r.life + 1))) and r.client != "java-timer":
                times = saved[r.client]
                if bisect_left(times, r.sent) >= bisect_left(times, resumed[r.client, r.life + 1]):  # No checkpoint has it, so the new client does not resend it.
                    self.hold("D50", not r.effect or r.sent < fence and r.decided < fence + SPLIT_LEAD, lambda: f"a new client was ready at {fence}, and the fenced one's request took effect: {r}")

    # What each client was told

    def judge_view(self, view, start=None, of_start="D37"):
        fix, promise = view.door == "fix", dict(ws="D59", java="D48" + " D49" * (view.name in ("java-crash", "java-away")), fix="D71" if view.copy else "D65")[view.door]
        promise = of_start if start else promise
        got, reversals, answered = defaultdict(list), Counter(), Counter()
        for x in view.events:
            if "what" not in x:
                answered[x.get("accepted") or x["declined"]] += 1
                if view.door == "java":  # Each copy of a FIX MassQuote is accepted by itself.
                    r = self.requests.get(x.get("accepted"))
                    self.hold("D1 D48", answered[x.get("accepted") or x["declined"]] <= (r.copies if r and r.client == "fix-maker" else 1), lambda: f"{view.name} got two answers for {self.requests.get(x.get('accepted') or x['declined'])}")
                continue
            what, r = x["what"], self.requests.get(x["what"][1])
            self.hold("D81", x["account"] in view.accounts, lambda: f"{view.name} was told of another account: {x}")
            if what[0] == "reversal":
                key = x["pair"], what[6], what[1]
                reversals[key] += 1
                after = start or "own=unknown" in x.get("m", {}).get("58", "") or any(y["what"][0] == "fill" and y["what"][6] == what[6] for y in got[x["account"], x["pair"]])
                self.hold("D46", reversals[key] == 1 and after and key[:2] in self.reversed, lambda: f"{view.name} got a reversal twice, before its fill, or of no such trade: {x}")
            elif fix and not view.copy and r and r.client != view.name:
                asker = self.requests.get(int(x["m"].get("11", "0").lstrip("t")))
                self.hold("D71", asker and asker.client == view.name, lambda: f"{view.name} got a report of another session's order: {x['m']}")
            else:
                got[x["account"], x["pair"]].append(x)
                if not fix and not start and not view.gaps and r and r.seq == what[2]:
                    self.hold("D2", answered[r.id], lambda: f"{view.name} got {what} before the acceptance of {r}")
        last_sync = view.syncs[-1][0] if view.syncs and (view.finished or start) else self.kinds["ending"][0]["t"] if view.finished else 0
        for account in view.accounts:
            for pair in PAIRS:
                due = self.due[account, pair]
                if fix:
                    due = [h for h in due if (h.what[0] not in ("resting", "waiting", "pulled") or h.detail == "short_lock") and (view.copy or self.requests[h.what[1]].client == view.name)
                           and (h.what[:4:3] != ("done", "filled") or h.by_amount)
                           and (self.requests[h.what[1]].op == "new" or h.level and h.what[:4:3] != ("done", "cancelled"))]
                elif self.old and view.door == "java":
                    due = [replace(h, what=(*h.what[:3], "other", None)) if h.what[:4:3] == ("done", "wrong_type") else h for h in due if h.what[0] not in ("new", "replaced")]
                else:
                    due = [h for h in due if h.what[0] not in ("new", "replaced")]
                mine = got[account, pair]
                if fix:  # Within one request, FIX promises no order between the reports of different orders.
                    mine = [x for _, run in groupby(mine, lambda x: x["what"][2]) for x in sorted(run, key=lambda x: x["what"][0] not in ("new", "replaced"))]
                if start and (due := start(pair, due, mine)) is None:
                    continue
                shape = (lambda h: h.what if h.what[0] == "fill" else h.what[:3]) if fix else (lambda h: h.what)
                lost = lambda h: h.what[0] != "fill" and any(pair in g[0] and g[1] <= h.time <= g[2] for g in view.gaps)
                known = lambda h: min(self.told_seq[pair, h.what[2]], self.requests[h.cause].acked if h.cause else NEVER)
                n = 0
                for x in mine:
                    while n < len(due) and shape(due[n]) != x["what"] and lost(due[n]):
                        n += 1
                    h = due[n] if n < len(due) else None
                    ids = promise + " B9" * ("fill" in (x["what"][0], h and h.what[0])) + " D52" * bool(x["missed"])
                    if not self.hold(ids, h and shape(h) == x["what"], lambda: f"{view.name}, account {account}, {pair}: got {x} where {h} was due, for {self.requests.get((h.what if h else x['what'])[1])}"):
                        break
                    n += 1
                    self.judge_details(view, x, h)
                    s = bisect_right(view.syncs, (known(h), 0))
                    if s < len(view.syncs):
                        self.hold("D51", x["t"] <= view.syncs[s][1], lambda: f"{view.name} got {x} after the reply to its sync {view.syncs[s]}")
                else:
                    missing = [h for h in due[n:] if not lost(h) and known(h) < last_sync]
                    self.hold(promise + " B9" * any(h.what[0] == "fill" for h in missing), not missing, lambda: f"{view.name} never got {len(missing)} events, such as {missing[0]}")
        if view.finished and not start:
            due = Counter(t for t in self.transfers if t[1] in view.accounts)
            got = Counter(n for n in view.notices if n[0] != "opening")
            self.hold("D54", due == got, lambda: f"{view.name} missed the transfers {list(due - got)[:3]}, and had too many of {list(got - due)[:3]}")
            if view.door != "java" and self.view("ws-watch0").finished:
                self.same_lists("D54", f"the changes to pairs that {view.name} was told", *([c[:2] + c[3:] if c[0] in BREAKERS and fix else c for c in v.changes if c[1] not in ("listed", "terms")] for v in (self.view("ws-watch0"), view)))
            for pair, number in self.reversed:
                for account, order, _ in map(self.books[pair].trades[number - 1].get, ("maker", "taker")):
                    if account in view.accounts and (not fix or view.copy or self.requests[order].client == view.name):
                        self.hold("D46", reversals[pair, number, order], f"{view.name} was not told of the reversal of trade {number} of {pair}")

    def judge_details(self, view, x, h):
        if h.level or x["level"]:
            self.hold("D125", x["level"] == h.level, lambda: f"{view.name} names another level: {x}, {h}")
        if h.what[0] == "fill" and (h.uncross or x["uncross"]):
            self.hold("D142", x["uncross"] == h.uncross, lambda: f"{view.name} marks an uncross wrongly: {x}, {h}")
        if h.what[0] == "done" and h.what[3:5] == ("expired", None):
            self.hold("D120", x["detail"] == h.detail, lambda: f"{view.name} has another detail: {x}, {h}")
        if h.what[0] == "resting" and "m" not in x and not (self.old and view.door == "java"):
            self.hold("D127", x["detail"] == h.detail, lambda: f"{view.name} has another detail: {x}, {h}")
        if view.door == "ws" and h.terms is not None and not x["missed"] and (h.terms or x["terms"]):
            self.hold("D310 D318 D321", x["terms"] == h.terms, lambda: f"{view.name} has other terms: {x}, {h}")
        if "m" not in x:
            self.hold("D63", x["time"] == h.time, lambda: f"{view.name} has another time: {x}, {h}")
            if x["filled"] is not None and h.total is not None:
                self.hold("D36", (int(x["total"] or 0), int(x["filled"])) == (h.total, h.filled), lambda: f"{view.name} has another state: {x}, {h}")
            return
        m = x["m"]
        self.hold("D63", fix_time(m["60"]) == h.time // 1000, lambda: f"{view.name} has another time: {m}, {h}")
        average = Decimal(m["6"])
        right = int(m["14"]) == h.filled and int(m.get("38", h.total)) == (h.filled if h.by_amount and m["150"] == "D" else h.total) and int(m["151"]) == (0 if h.what[0] == "done" or h.by_amount else h.total - h.filled) and \
            abs(average * h.filled - h.value) < Decimal("0.000001")
        self.hold("D70", right, lambda: f"{view.name} has wrong quantities or a wrong average: {m}, where {h}")
        if not h.level and not x["missed"] and "44" in m or m.get("40") in ("1", "3") and not x["missed"]:
            slp = re.search(r"stop_limit_price=(\d+)", m.get("355", ""))
            got = {name: int(v) for name, v in dict(stop_price=m.get("99"), stop_limit_price=slp and slp[1], display_quantity=m.get("111"), **{"trail_bps" if m.get("836") == "1" else "trail": m.get("211")}).items() if v}
            waits = h.kind in ("stop_limit", "stop_market")
            right = got == h.terms and int(m.get("44", 0)) == h.price and int(m["40"]) == 1 + bool(h.price) + 2 * waits and (not waits or h.what[0] != "replaced" or m.get("636") == "N")
            self.hold("D321 D70", right, lambda: f"{view.name} has other terms: {m}, where {h}")
        if h.what[0] == "done":
            self.hold("B3", m["58"] in (h.what[3], h.what[4], h.what[3] == "expired" and "expiry"), lambda: f"{view.name} has another outcome: {m}, {h}")

    def judge_views(self):
        for view in list(self.views.values()):
            if view.accounts:
                self.judge_view(view)
                self.hold("B19", view.finished, f"{view.name} could not reconnect and sync after the faults had ended")
                grace = int(self.settings.get("resume_grace_ms", 30_000)) * 1000
                for pairs, since, _, at in view.gaps:
                    self.notes["gaps"] += 1
                    if since:
                        self.hold("D53", at - since > grace - SPLIT_LEAD, f"{view.name} got a gap in {pairs[:1]} at {at}, only {(at - since) / 1e6:.1f} s after its cursor")
        for e in self.kinds["reconcile"]:
            view = self.view(e["c"])
            view.door, view.accounts = "ws", [e["account"]]

            def start(pair, due, mine):
                listed = {(o["client_order_id"], o["side"], int(o["level_price"])) if "level_price" in o else self.id(o["client_order_id"]): (int(o.get("price", 0)), int(o["quantity"]), conditions(o)) for o in e["orders"] if o["pair"] == pair}
                state, fits = {}, None
                for n, h in enumerate([*due, None]):
                    if (n == 0 or not h or h.what[2] != due[n - 1].what[2]) and state == listed and (not mine or h and h.what == mine[0]["what"]):
                        fits = n
                    if h and h.what[0] in ("resting", "waiting"):
                        state[h.key] = *h.what[4:6], h.terms
                    elif h and h.what[0] == "done":
                        state.pop(h.key, None)
                    elif h and h.what[0] == "fill" and (h.what[7] or h.uncross):
                        state[h.key] = state[h.key][0], h.total - h.filled, h.terms
                if self.hold("D37", fits is not None, lambda: f"the open orders {listed} of account {e['account']} on {pair}, read at {e['t']}, were not those before {mine[:1]}"):
                    return due[fits:]

            self.judge_view(view, start)
        numbered = {(e["c"], e["m"]["34"]): e["m"] for e in self.kinds["fix"] + self.kinds["fix_status"]}
        body = lambda m: {tag: value for tag, value in m.items() if tag not in ("43", "52", "122")}
        for e in self.kinds["fix_old"]:
            m = e["m"]
            if not self.hold("D65", m.get("43") == "Y", lambda: f"{e['c']} expected {e['expected']}, and got {m}"):
                continue
            if m["35"] == "4":
                skipped = [x for n in range(int(m["34"]), int(m["36"])) if (x := numbered.get((e["c"], str(n)))) and x["35"] not in "012345A"]
                self.hold("D66", not skipped, lambda: f"{e['c']} got the gap fill {m} over a recent report, {skipped[0]}")
            else:
                first = numbered.get((e["c"], m["34"]))
                self.hold("D66", first and body(first) == body(m), lambda: f"{e['c']} got {first}, and then {m}")
        for e in self.kinds["logon"] + self.kinds["logout"]:
            if e["m"]["35"] == "5":
                text = e["m"].get("58", "")
                self.notes["FIX logout " + re.sub(r"\d+", "N", text)[:50]] += 1
                self.hold("D65", not re.match("history_ended|session_expired|malformed|MsgSeqNum|at_capacity", text), lambda: f"a sound FIX session was logged out: {e}")

    # Removals and timers

    def partition(self, account):
        """A number that accounts share only if they are certain to be in one partition. A split halves one."""
        return account % (self.options["partitions"] * (1 + self.options["split"]))

    @cached_property
    def silences(self):
        """For each partition, the spans in which the shards got none of its recorded requests, and which are long enough to be an absence."""
        times = defaultdict(lambda: [0, NEVER])
        for r in self.requests.values():
            if r.seq:
                times[self.partition(r.account)].append(r.time)
        return {partition: [(a, b) for a, b in pairwise(sorted(mine)) if b - a > 800_000] for partition, mine in times.items()}

    def silent_since(self, account, time, timeout=0, back=0):
        """When the account's partition fell silent, if by this time it had been so for the timeout and for a second, and had been back for no longer than `back`."""
        needed = max(timeout, 1000) * 1000 - 200_000
        return next((a for a, b in self.silences[self.partition(account)] if self.several < time <= b + back and a + needed < min(time, b)), None)

    def was_absent(self, account, time, timeout):
        """Whether a firing is due to a silence in which two members of the account's partition were stopped. Funds repeats such a firing once it is back."""
        if not (since := self.silent_since(account, time, timeout, back=2_000_000)):
            return False
        processes, away = self.kinds["options"][0]["processes"], set()
        for e in self.process_changes:
            if e["t"] < time and e["name"].startswith("funds") and (self.options["split"] or processes[e["name"]]["partition"] == self.partition(account)):
                if len(away) >= 2 and e["t"] > since:
                    break
                (away.add if e["k"] in ("killed", "paused") else away.discard)(e["name"])
        return len(away) >= 2

    def judge_removals(self):
        masses, matched = defaultdict(list), defaultdict(list)
        for r in self.requests.values():
            if r.op == "mass_cancel":
                masses[r.account].append(r)
            elif r.seq:
                matched[r.pair].append(r)
        could, must = Counter(), Counter()
        for order, pair, seq, time, cause in self.removals:
            r, told = self.requests[order.id], self.told_seq[pair, seq]
            if cause == "expiry":
                self.hold("D35 D27" + " D101" * (told > self.wrong_clock), 0 < order.expires <= time < told + SPLIT_LEAD + 100_000, lambda: f"expired early, at {time}: {r}")
            elif cause == "mass_cancel":
                causes = [m for m in masses[r.account] if m.pair in (None, pair) and m.sent < told and m.acked > r.sent and (m.effect or m.void == NEVER)
                          and not (m.client == r.client and m.door != "http" and m.copies == 1 and m.sent < r.sent)]
                self.hold("D27 D29", causes, lambda: f"no mass cancel came after {r}, which was removed at {time}")
                could.update(causes * len(self.groups[pair, seq]))
                must.update(causes * (len(causes) == 1) * len(self.groups[pair, seq]))
            elif cause == "operator":
                self.hold("D27 D85", r.account == FROZEN or r.account == KEYED and any(e["start"] < told and r.client.startswith(e["words"][2] + "-") for e in self.commands("key", "cancel-orders")),
                          lambda: f"removed by an operator for no reason: {r}")
            elif r.account != RENEWER:  # See hazards.generations.
                armed = [e for e in self.kinds["arming"] if e["account"] == r.account and e["t"] + e["timeout"] * 1000 <= time + 20_000]
                self.hold("D27 D31" + " D75" * (r.account == FIX_TIMER), armed, lambda: f"removed with no timer: {r}")
        firings = defaultdict(list)
        for order, _, _, time, cause in self.removals:
            if cause == "disconnect":
                firings[order.account].append((time, self.requests[order.id]))
        for r in self.requests.values():
            if r.account in (WS_TIMER, FIX_TIMER, JAVA_TIMER) and r.seq and (r.op != "quote" or makers.has_levels(r) and r.outcome == "applied"):
                lead = SPLIT_LEAD * self.options["split"]
                passed = [time for time, o in firings[r.account] if o.life == r.life and r.sent + 200_000 + lead < time < r.time]
                absent = [time for time in passed if self.silent_since(r.account, time)]  # The order log's firings, of which funds cannot know yet.
                if absent and r.outcome != "stale":
                    self.known("order-outlives-an-absence", "D32 D336", lambda: f"the timer fired at {absent[0]}, while its partition was away, and an earlier order was matched after that: {r}")
                passed = [time for time in passed if time not in absent]
                self.hold("D32", not passed, lambda: f"the timer fired at {passed[0]}, and an order that was sent before that was accepted after it: {r}")
                self.hold("D30" + " D75" * (r.account == FIX_TIMER), r.outcome and not (r.op == "quote" and self.books[r.pair].ladder(r.account)), lambda: f"still open, although its session is dead: {r}")
        done = {}
        for e in self.kinds["read"]:
            if e["what"] == "status" and e["status"] == 200 and e["m"].get("state") == "done":
                done.setdefault(e["query"]["client_order_id"], e["t"])
        for pair, later in matched.items():
            later.sort(key=lambda r: r.sent)
            sent, leasts = [r.sent for r in later], {}

            def least(account):
                """From each request on, the lowest pair_seq of the account's partition, or of all."""
                if (key := account and self.partition(account)) not in leasts:
                    leasts[key] = [*accumulate((r.seq if key in (None, self.partition(r.account)) else NEVER for r in reversed(later)), min, initial=NEVER)][::-1]
                return leasts[key]

            orders = defaultdict(list)
            for order in [*self.books[pair].closed, *self.books[pair].open.values()]:
                if order.level or hazards.stays(self.requests[order.id]):
                    orders[order.account].append((order, self.requests[order.id]))
            for account, ms in masses.items():
                for m in ms:
                    if m.acked < NEVER and m.pair in (None, pair):
                        # Another partition's request may overtake it until it is done.
                        bound = min(least(account if self.several < m.acked else None)[bisect_right(sent, m.acked)], least(None)[bisect_right(sent, min(m.ended, done.get(m.id, NEVER)))])
                        left = [r for o, r in orders[account] if (not o.end or o.end[0] > bound)
                                and (r.acked < m.sent or r.client == m.client and r.door != "http" and r.copies == 1 and r.sent < m.sent)]
                        self.hold("D28 D130", not left, lambda: f"{m} left {left[0]} on the book")
            for order in self.books[pair].open.values():
                r = self.requests[order.id]
                if order.expires:
                    self.hold("D35", order.expires > self.kinds["ending"][0]["t"] - 1e6, lambda: f"never expired: {r}")
                if r.account == FROZEN:
                    self.hold("D88", not any(e["status"] == 0 and r.acked < e["start"] for e in self.commands("account", "freeze")), lambda: f"open after a freeze: {r}")
                if r.account == KEYED:
                    self.hold("D85", not any(e["status"] == 0 and r.client.startswith(e["words"][2] + "-") for e in self.commands("key", "cancel-orders")), lambda: f"open after key cancel-orders: {r}")
        self.checks["D88"] += len(self.commands("account", "freeze"))
        for ms in masses.values():
            for m in ms:
                if hasattr(m, "counted"):
                    self.hold("D29", must[m] <= m.counted <= could[m], lambda: f"counted {m.counted} orders, and took from {must[m]} to {could[m]}: {m}")

    # Money

    def read_money(self):
        self.transfers, self.loose, moves = [], defaultdict(list), {}
        for e in self.kinds["transfer"]:
            if not e["other"]:
                moves.setdefault(e["terms"]["reference"], (e, []))
        for e in self.kinds["transferred"]:
            if e["status"] not in (0, None, 408, 429, 503, 504) and not (e["c"].startswith("temp") and e["status"] in (401, 403)):  # See hazards.late_effects.
                if e["other"]:
                    self.hold("D42", e["status"] == 409, lambda: f"other terms under a used reference got {e}")
                else:
                    moves[e["reference"]][1].append(e)
        self.feed = [x for e in self.kinds["post-trade"] for x in e["m"].get("records", ())]
        posted = {x["reference"] for x in self.feed if "reference" in x}
        for reference, (e, answers) in moves.items():
            terms, statuses = e["terms"], {(a["status"], a["m"].get("error")) for a in answers}
            self.hold("D41", len(statuses) <= 1 and all(s[0] in (200, 422) for s in statuses) and sum(a["m"].get("repeated") is False for a in answers) <= 1, lambda: f"{terms} got {answers}")
            if (200, None) in statuses or not statuses and reference in posted:
                amount = units(terms["amount"]) * (1 if e["what"] == "deposit" else -1)
                self.transfers.append((reference, terms["account"], terms["asset"], amount))
                self.loose[terms["account"]].append((e["t"], answers[0]["t"] if answers else NEVER, self.vector(**{terms["asset"]: amount})))
        final = self.kinds["final"][0]
        self.reversed = {(row["pair"], int(row["trade_seq"])) for row in final["trades"]["rows"] if row["reversed"] == "true"}
        asked = defaultdict(list)
        for e in self.commands("reverse"):
            asked[e["words"][2], int(e["words"][4])].append(e)
        for key in asked.keys() | self.reversed:
            done = [e for e in asked[key] if e["status"] == 0]
            self.hold("D46 D87", asked[key] and len(done) <= 1 and (key in self.reversed or not done), lambda: f"the reversal of {key}: {asked[key]}; in the ledger: {key in self.reversed}")
        self.fills, self.totals = defaultdict(lambda: defaultdict(list)), defaultdict(lambda: self.vector())
        self.start = defaultdict(lambda: self.vector())
        for account, asset, amount in opening():
            self.start[account] = self.add(self.start[account], self.vector(**{asset: amount * UNIT}))
        for pair, book in self.books.items():
            base, quote = PAIRS[pair][:2]
            for trade in book.trades:
                r = self.requests.get(trade["cause"])
                for role in "taker", "maker":
                    account, _, fee = trade[role]
                    amount, value = trade["quantity"] * UNIT, trade["quantity"] * trade["price"] * UNIT
                    buys = (trade["side"] == "buy") == (role == "taker")
                    fees = self.vector(**{base if buys == (fee >= 0) else quote: fee})
                    change = tuple(x - y for x, y in zip(self.vector(**{base: amount, quote: -value} if buys else {base: -amount, quote: value}), fees))
                    self.fills[account][pair].append([r.sent if r else trade["time"] - SPLIT_LEAD, min(self.told_trade[pair, trade["seq"]], r.acked if r and role == "taker" else NEVER), change])
                    if (pair, trade["seq"]) in self.reversed and (commands := asked[pair, trade["seq"]]):
                        self.loose[account].append((commands[0]["start"], min((e["t"] for e in commands if e["status"] == 0), default=NEVER), tuple(-x for x in change)))
                    else:
                        self.totals[0] = self.add(self.totals[0], fees)
        self.runs = defaultdict(list)
        for account in ACCOUNTS:
            self.totals[account] = self.add(self.start[account], *(x[2] for x in self.loose[account]))
            for fills in self.fills[account].values():
                sums, possible, certain = [self.vector()], [], []
                for fill in fills:
                    sums.append(self.add(sums[-1], fill[2]))
                    possible.append(max(possible[-1:] + [fill[0]]))
                for fill in reversed(fills):
                    certain.append(min(certain[-1:] + [fill[1]]))
                self.runs[account].append((possible, certain[::-1], sums))
                self.totals[account] = self.add(self.totals[account], sums[-1])

    @staticmethod
    def vector(**amounts):
        return tuple(amounts.get(asset, 0) for asset in ASSETS)

    @staticmethod
    def add(*vectors):
        return tuple(map(sum, zip(*vectors)))

    def choices(self, account, start, end):
        """Lists of alternatives. The account's totals, at a moment from start to end, are a sum of one from each."""
        found = [[self.add(self.start[account], *(x[2] for x in self.loose[account] if x[1] < start))]]
        found += [sums[(low := bisect_left(certain, start)):max(low, bisect_right(possible, end)) + 1] for possible, certain, sums in self.runs[account]]
        return found + [[self.vector(), x[2]] for x in self.loose[account] if x[0] <= end and x[1] >= start]

    def judge_read(self, e, account, rows):
        for row in rows:
            self.hold("D39 B13", row["total"] == row["available"] + row["locked"] and min(row["available"], row["locked"]) >= 0, lambda: f"a wrong row: {e}")
            key = account, row["asset"]
            spans = {id(x): x for second in range(e["start"] // 10 ** 6, e["t"] // 10 ** 6 + 1) for x in self.may_lock[key, second] if x[0] < e["t"] and x[1] > e["start"]}
            least, most = sum(x[2] for x in self.must_lock.get(key, ()) if x[0] < e["start"] and x[1] > e["t"]), sum(x[2] for x in spans.values())
            # A reversal across partitions locks its parts for a moment.
            self.hold("D24 B13", least <= row["locked"] and (row["locked"] <= most or any(c["start"] < e["t"] and c["t"] > e["start"] for c in self.commands("reverse"))),
                      lambda: f"from {least} to {most} units can have been locked: {e}")
        got = self.vector(**{row["asset"]: row["total"] for row in rows})
        self.hold("B10 D40", self.is_possible(account, e, got), lambda: f"account {account} read {got} from {e['start']} to {e['t']} by {e['c']}; certain was "
                  f"{self.add(*(c[0] for c in self.choices(account, e['start'], e['t'])))}, with {[len(c) - 1 for c in self.choices(account, e['start'], e['t'])]} effects in flight")

    def first_trade(self, pair, time):
        return bisect_left(self.books[pair].trades, time, key=lambda t: t["time"])

    def is_possible(self, account, e, got):
        choices = sorted(self.choices(account, e["start"], e["t"]), key=len)
        sums = {self.vector()}
        for options in choices[:-1]:
            sums = {self.add(s, o) for s in sums for o in options}
            if len(sums) > 20_000:
                right = all(sum(min(o[n] for o in c) for c in choices) <= got[n] <= sum(max(o[n] for o in c) for c in choices) for n in range(len(ASSETS)))
                break
        else:
            right = any(tuple(g - x for g, x in zip(got, o)) in sums for o in choices[-1])
        return right

    def judge_money(self):
        lockers = defaultdict(list)
        for r in self.requests.values():
            order = r if r.op == "new" else self.requests.get(r.q["target_client_order_id"]) if r.op == "replace" else None
            if order and order.op == "new":
                r.asset = PAIRS[order.pair][order.q["side"] == "buy"]
                r.need = lock_of(r.q) if r is order else self.most_needed(r, order)
                if r.seq:
                    lockers[r.account, r.asset].append((r.sent, max(order.ended if order.seq else 0, r.ended), max(r.locks) if r.locks else r.need or NEVER))
        makers.add_locks(self, lockers)
        # By second: what may hold a lock, and the orders that rested untouched until a later request or removal.
        self.may_lock, self.must_lock, last = defaultdict(list), defaultdict(list), self.entries[-1]["t"]
        for key, spans in lockers.items():
            for span in spans:
                for second in range(span[0] // 10 ** 6, min(span[1], last) // 10 ** 6 + 1):
                    self.may_lock[key, second].append(span)
        for (account, pair), happenings in self.due.items():
            resting = {}
            for h in happenings:
                if h.key in resting:
                    resting.pop(h.key)[1] = h.time - SPLIT_LEAD
                if h.what[0] in ("resting", "waiting"):
                    resting[h.key] = span = [self.told_seq[pair, h.what[2]], NEVER, cost(*h.what[3:6]) or lock_of(self.requests[h.what[1]].q)]
                    self.must_lock[account, PAIRS[pair][h.what[3] == "buy"]].append(span)
        self.must_lock = {key: [span for span in spans if span[1] > span[0]] for key, spans in self.must_lock.items()}
        for e in self.kinds["read"]:
            if e["what"] == "balances" and e["status"] == 200 and e["c"] != "foreign":
                self.judge_read(e, e["query"]["account"], [dict(asset=b["asset"], **{k: units(b[k]) for k in ("total", "available", "locked")}) for b in e["m"]["balances"]])
        for e in self.kinds["java_read"]:
            self.judge_read(e, e["account"], e["rows"])
        for r in self.requests.values():
            if (rejected := r.got("rejected")) and rejected[0]["reason"] == "insufficient_funds" and getattr(r, "need", None):
                n, end = ASSETS.index(r.asset), rejected[0]["t"]
                least = sum(min(o[n] for o in c) for c in self.choices(r.account, r.sent, end)) - sum(x[2] for x in lockers[r.account, r.asset] if x[0] < end and x[1] > r.sent)
                self.hold("D12", least < r.need, lambda: f"at least {least} units were available: {r}")
            if r.op == "quote" and r.outcome == "insufficient_funds":
                spare = [sum(min(o[ASSETS.index(asset)] for o in c) for c in self.choices(r.account, r.sent, r.acked)) - need -
                         sum(x[2] for x in lockers[r.account, asset] if x[0] < r.acked and x[1] > r.sent) for asset, need in makers.needs(r) if need]
                self.hold("D12 D129", min(spare) < 0, lambda: f"the money was there: {r}")
        ends = {e["start"]: e["t"] for e in self.kinds["unsettled_end"]}
        for e in self.kinds["unsettled"]:
            if e["t"] <= ends.get(e["start"], 0):
                self.hold("D44 D93", units(e["row"]["unsettled"]) >= UNIT, lambda: f"proceeds were not unsettled while settlement was dead: {e}")
                self.hold("D43", 200 not in e["statuses"], lambda: f"unsettled proceeds were withdrawn: {e}")

    @staticmethod
    def ledger_row(trade):
        return trade["seq"], trade["time"], trade["price"], trade["quantity"], trade["side"], trade["maker"], trade["taker"]

    def same_lists(self, promises, what, due, got):
        n = next((n for n, (a, b) in enumerate(zip(due, got)) if a != b), min(len(due), len(got)))
        for promise in promises.split():
            self.checks[promise] += n
        self.hold(promises, due == got, lambda: f"{what}: item {n + 1} is {got[n:n + 1]}, where {due[n:n + 1]} was due")

    def judge_end(self):
        final = self.kinds["final"][0]
        for name in "balances", "orders", "trades":
            if not self.hold("D111", final[name]["status"] == 0, lambda: f"{name} failed on a quiet venue: {final[name]['err']}"):
                return
        rows = {(int(row["account"]), row["asset"]): row for row in final["balances"]["rows"]}
        locks = Counter()
        for pair, book in self.books.items():
            for order in book.open.values():
                locks[order.account, PAIRS[pair][order.side == "buy"]] += order.lock
            self.same_lists("B1 D111", f"open orders of {pair}", sorted((o.account, o.id, o.price, o.left) for o in book.open.values()),
                            sorted((int(o["account"]), self.id(int(o["client_order_id"])), int(o["price"] or 0), int(o["quantity"])) for o in final["orders"]["rows"] if o["pair"] == pair))
            due = list(map(self.ledger_row, book.trades))
            self.same_lists("B6 B4 B5", f"the ledger's trades of {pair}", due, [
                (*(int(t[k]) for k in ("trade_seq", "time_us", "price", "quantity")), t["taker_side"],
                 *((int(t[f"{s}_account"]), self.id(int(t[f"{s}_order"])), fee_of(t, s + "_")) for s in ("maker", "taker"))) for t in final["trades"]["rows"] if t["pair"] == pair])
            if self.view("ledger").finished:
                self.same_lists("D62", f"the post-trade feed of {pair}", due, [
                    (t["trade_seq"], t["time_us"], int(t["price"]), int(t["quantity"]), t["taker_side"],
                     *((t[s]["account"], self.id(t[s]["client_order_id"]), fee_of(t[s])) for s in ("maker", "taker"))) for t in self.feed if t["type"] == "trade" and t["pair"] == pair])
        if self.hold("B19", self.view("ledger").finished, "the post-trade feed could not be read to its end"):
            self.same_lists("D62 D41", "the feed's transfers", sorted(self.transfers), sorted((x["reference"], x["account"], x["asset"], units(x["amount"]) * (1 if x["type"] == "deposit" else -1))
                                                                                               for x in self.feed if x.get("reference", "opening") != "opening"))
            self.same_lists("D62 D46", "the feed's reversals", sorted(self.reversed), sorted((x["pair"], x["trade_seq"]) for x in self.feed if x["type"] == "reversal"))
        for account in [0, *ACCOUNTS]:
            for asset, total in zip(ASSETS, self.totals[account]):
                row = rows.get((account, asset), dict(total=0, locked=0, available=0, unsettled=0))
                self.hold("B8" + " D114" * bool(self.kinds["upgraded"]), units(row["total"]) == total, f"account {account} ends with {row}, where {total} units of {asset} were due")
                self.hold("D24", units(row["locked"]) == locks[account, asset], f"account {account} ends with {row}, where its orders lock {locks[account, asset]} units")
                self.hold("D44", units(row["unsettled"]) == 0, f"account {account} ends with {row}")
        for asset, total in final["sums"].items():
            due = sum(x[2] * UNIT for x in opening() if x[1] == asset) + sum(x[3] for x in self.transfers if x[2] == asset) if asset in ASSETS else 20_000 * 10 ** 8 * UNIT
            self.hold("B7", total == due, f"all balances of {asset} add up to {total}, and transfers to {due}")
        self.checks["B4"] += sum(final["trades"]["counts"].values())
        self.hold("B4", not final["trades"]["holes"], "the ledger's trade numbers have a gap or a repeat")
        for e in self.kinds["pages"]:
            for pair in PAIRS:
                got = [(self.id(f["client_order_id"]), f["side"], int(f["price"]), int(f["quantity"]), f["trade_seq"], f["liquidity"] == "maker", fee_of(f), f.get("reversed", False))
                       for f in e["rows"] if f["pair"] == pair]
                due = [(h.what[1], *h.what[3:], (pair, h.what[6]) in self.reversed) for h in self.due[e["account"], pair] if h.what[0] == "fill"]
                self.same_lists("D61", f"{e['what']} of account {e['account']} on {pair}", due, got if e["what"] == "history" else got[::-1])
        if final["operations"]["status"] == 0:
            listed = Counter(row["kind"] for row in final["operations"]["rows"])
            for kind, commands in ("set_frozen", self.commands("account", "freeze") + self.commands("account", "unfreeze")), ("revoke_key", self.commands("key", "revoke")):
                self.hold("D87", sum(e["status"] == 0 for e in commands) <= listed[kind] <= len(commands), lambda: f"operations lists {listed}, after {len(commands)} commands for {kind}")

    # Reads and market data

    def judge_reads(self):
        fills = {account: sorted((h for pair in PAIRS for h in self.due[account, pair] if h.what[0] == "fill"), key=lambda h: h.time) for account in ACCOUNTS}
        for e in self.kinds["read"]:
            m, query = e["m"], e["query"]
            if e["status"] is None:
                continue
            self.hold("D57", e["status"] in (200, 401, 403, 408, 429, 503, 504), lambda: f"a read got {e}")
            if e["c"] == "foreign":
                self.hold("D81", e["status"] != 200, lambda: f"a key read another account: {e}")
            elif e["status"] != 200:
                self.notes[f"read of {e['what']} failed as {m.get('error')}"] += 1
            elif e["what"] == "status":
                r, state = self.requests[query["client_order_id"]], m["state"]
                if r.client == "fix-text":
                    continue
                if r.client == "fix-maker" and state == "unknown" and r.acked < e["start"]:
                    self.known("fix-quote-is-unknown", "D15", lambda: f"status said {m} from {e['start']} to {e['t']} of {r}")
                    continue
                order = self.books[r.pair].orders.get(r.id) if r.pair else None
                right = dict(unknown=r.acked > e["start"] and not any(a["t"] < e["start"] and a["reason"] == "insufficient_funds" for a in r.got("rejected")), rejected=not r.effect,
                             pending=r.seq or r.op == "mass_cancel", open=order and int(m.get("filled", 0)) <= order.filled,
                             done=r.op == "mass_cancel" or m.get("reason") == r.outcome and (not order or int(m["filled"]) == order.filled))[state]
                self.hold("D15", right, lambda: f"status said {m} from {e['start']} to {e['t']} of {r}")
                if r.op == "mass_cancel" and state == "done":
                    later = [x for x in self.kinds["read"] if x["what"] == "status" and x["c"] == e["c"] and x["status"] == 200 and e["t"] < x["start"] < e["t"] + 5e6 and x["m"]["state"] == "open"
                             and (o := self.requests[x["query"]["client_order_id"]]).account == r.account and r.pair in (None, o.pair) and o.acked < r.sent]
                    self.hold("D15 D28", not later, lambda: f"{r} was done at {e['t']}, and then an earlier order was open: {later[0]}")
                if order and state == "open" and order.rules:
                    states = [(h.terms, h.price, h.filled) for h in self.all[r.pair][bisect_left(self.all[r.pair], r.seq, key=lambda h: h.what[2]):bisect_right(self.all[r.pair], e["t"] + SPLIT_LEAD, key=lambda h: h.time)] if h.what[1] == r.id]
                    self.hold("D15 D310", (conditions(m), int(m.get("price", 0)), int(m["filled"])) in states, lambda: f"status said {m} from {e['start']} to {e['t']}, and the order's states were {states}")
                if order and state in ("open", "pending"):
                    told = sum(h.what[5] for h in self.due[r.account, r.pair] if h.what[:2] == ("fill", r.id) and self.told_trade[r.pair, h.what[6]] < e["start"])
                    self.hold("D15", r.ended > e["start"] and told <= int(m.get("filled", 0)), lambda: f"after reports of {told} filled, and of the end at {r.ended}, status said {m} from {e['start']} to {e['t']}")
            elif e["what"] == "fills":
                got = {(f["pair"], f["trade_seq"]) for f in m["fills"]}
                oldest = min((f["time_us"] for f in m["fills"]), default=0) if "next_page" in m else 0
                mine = fills[query["account"]]
                missing = [h for h in mine[bisect_right(mine, oldest, key=lambda h: h.time):] if self.told_trade[h.pair, h.what[6]] < e["start"] and (h.pair, h.what[6]) not in got]
                self.hold("D61", not missing and len(got) == len(m["fills"]), lambda: f"fills, read from {e['start']} to {e['t']}, lacked {missing[:1]}, or repeated one")
            elif e["what"] == "depth":
                self.same_depth(e, m["pair"], m["seq"], self.levels(m))
            elif e["what"] == "trades":
                self.same_trades(e, m["pair"], m["trades"])
        books, updates = {}, {}
        for e in self.entries:
            if e["k"] != "market":
                continue
            m = e["m"]
            key = e["c"], m.get("pair")
            if m["type"] == "depth":
                books[key] = [m["seq"], self.levels(m)]
            elif m["type"] == "update":
                book = books[key]
                self.hold("D77", m["previous_seq"] == book[0], lambda: f"{e['c']} had seq {book[0]}, and got {m}")
                self.hold("D78", updates.setdefault((m["pair"], m["seq"], m["previous_seq"] == m["seq"]), m) == m, lambda: f"two updates with one seq: {m}")
                book[0] = m["seq"]
                for mine, changed in zip(book[1], self.levels(m)):
                    mine.update(changed)
                trades = self.books[m["pair"]].trades
                due = trades[bisect_right(trades, m["previous_seq"], key=lambda t: t["pair_seq"]):bisect_right(trades, m["seq"], key=lambda t: t["pair_seq"])]
                self.hold("D78", [t["seq"] for t in due] == [t["trade_seq"] for t in m["trades"]], lambda: f"{m} should have had the trades {due}")
                self.same_trades(e, m["pair"], m["trades"])
            else:
                if m["type"] == "reversal":
                    self.hold("D80", (m["pair"], m["trade"]["trade_seq"]) in self.reversed, lambda: f"no such reversal: {m}")
                continue
            self.hold("D80", not re.search("account|order_id", json.dumps(m)), lambda: f"market data names a trader: {m}")
            self.same_depth(e, m["pair"], *books[key])

    @staticmethod
    def levels(m):
        return [{int(x["price"]): (int(x["quantity"]), x["orders"]) for x in m[side]} for side in ("bids", "asks")]

    def same_depth(self, e, pair, seq, levels):
        got = tuple(tuple(sorted((price, *rest) for price, rest in side.items() if rest[0])) for side in levels)
        self.hold("D76", got == self.depths.get((pair, seq)), lambda: f"{e['c']} at {e['t']} has {got} for {pair} at seq {seq}, where the book was {self.depths.get((pair, seq))}")

    def same_trades(self, e, pair, trades):
        for t in trades:
            due = self.books[pair].trades[t["trade_seq"] - 1:t["trade_seq"]]
            self.hold("D78", due and self.ledger_row(due[0])[1:5] == (t["time_us"], int(t["price"]), int(t["quantity"]), t["taker_side"]), lambda: f"{e['c']} has {t} for {due}")

    # Keys, processes and progress

    def judge_keys(self):
        revoked = {e["words"][2]: e for e in self.commands("key", "revoke")}
        for e in self.entries:
            revocation = revoked.get(e["c"].split("-")[0]) if e["c"].startswith("temp") else None
            m = e.get("m") if isinstance(e.get("m"), dict) else {}
            if e.get("status") == 401 and e["k"] != "commanded" or m.get("error") == "bad_key" or m.get("58", "").startswith("bad_key") or e["k"] == "binary_closing" and e["code"] == 1:
                self.hold("D84", revocation and revocation["start"] < e["t"] or e["c"].startswith("temp") and not revocation, lambda: f"a good key was called bad: {e}")
            if revocation and revocation["status"] == 0:
                if e["k"] in ("read", "answer") and e["start"] > revocation["t"] and e["status"]:
                    self.hold("D82", e["status"] != 200, lambda: f"a revoked key was served: {e}")
                for x in m.get("reports", ()):
                    self.hold("D83", x.get("time_us", 0) < revocation["t"] + 2.1e6 + SPLIT_LEAD, lambda: f"a revoked key got {x}")
        for r in self.requests.values():
            if r.client.startswith("temp") and (e := revoked.get(r.client.split("-")[0])) and e["status"] == 0 and r.sent > e["t"]:
                self.hold("D82", not r.effect, lambda: f"accepted from a revoked key: {r}")
        for e in self.kinds["still_open"]:
            if revoked[e["key"]]["status"] == 0:
                self.hold("D83", not e["doors"], lambda: f"over 40 s after its revocation, a key still had connections: {e}")

    def judge_deaths(self):
        damaged = {e["name"]: e["t"] for e in reversed(self.kinds["damage"])}
        self.checks["D91"] += len(self.kinds["start"])
        for e in self.kinds["died"]:
            mending = "start the process again" in e["notes"] and damaged.get(e["name"], NEVER) < e["t"]
            mending = mending or self.options.get("heal") and "replaced" in e["notes"][-400:]
            self.hold("D91" + " B12" * ("broken invariant" in e["notes"]), mending, lambda: f"{e['name']} ended by itself at {e['t']}, with status {e['status']}: {e['notes'][-900:]}")

    def judge_processes(self):
        settled = self.kinds["settled"][0]
        self.hold("B19", not settled["stuck"], lambda: f"not live 90 s after the last fault: {settled['stuck']}\n{settled['status']}")
        self.hold("B19", not self.kinds["stopped"][0]["late"], lambda: f"still had no final answers long after the last fault: {self.kinds['stopped'][0]['late']}")
        for e in self.kinds["secrets"]:
            self.hold("D89", not e["found"], f"secrets were in {e['found']}")
        if self.options.get("heal"):
            self.hold("D236", self.kinds["member_healed"], "no member was started on the spare's machine")
        for e in self.kinds["old_machine"]:
            self.hold("D238", e["status"] is not None, lambda: f"a replaced member still runs on its old machine: {e}")
        for e in self.kinds["end"]:
            for promise in ["D275", *["D375"] * (self.options["partitions"] > 1)] * (e["what"] == "switch_site"):
                self.checks[promise] += sum(r.sent > e["t"] for r in self.requests.values())
        for e in self.kinds["upgraded"]:
            self.hold("D114", not e["stuck"], f"not live after the upgrade: {e['stuck']}")
        for e in self.kinds["activated"]:
            self.checks["D390" if self.options["partitions"] > 1 else "D388"] += sum(r.sent > e["t"] for r in self.requests.values())
            self.hold("D390" if self.options["partitions"] > 1 else "D389", e["status"] == 0, f"the upgrade could not be finished: {e}")
        final = self.kinds["final"][0]
        self.hold("D110 B12", final["audit"]["status"] == 0, lambda: f"audit failed: {final['audit']['text']}")
        for e in self.kinds["background"]:
            summary = json.loads(e["out"].splitlines()[-1]) if e["out"].strip().endswith("}") else {}
            self.notes[f"send: {({k: summary.get(k) for k in ('sent', 'rate', 'refused', 'rejected', 'trades', 'longest_gap_ms')}) if summary else e['err'][-200:]}"] += 1
            if "cursor_expired" not in e["err"] or self.options["settings"] == "default":
                ledger = sum(n for pair, n in final["trades"]["counts"].items() if pair not in PAIRS)
                self.hold("D112", e["status"] == 0 and summary.get("violations") == 0 and summary.get("rejected") == 0, lambda: f"send ended with {e}")
                if e["status"] == 0:
                    self.hold("B6", ledger == summary["trades"], f"send was told of {summary.get('trades')} trades, and the ledger has {ledger}")
        whole = max((e["events"] for e in self.kinds["follower"]), default=0)
        for e in self.kinds["follower"]:
            fills = 2 * sum(n for pair, n in final["trades"]["counts"].items() if pair not in PAIRS)
            self.notes["followers that crossed a gap"] += e["gaps"] > 0
            self.notes["followers that were still behind at the end"] += not e["synced"]
            self.hold("D56 D48", not e["wrong"] and "failure" not in e and (not e["synced"] or e["fills"] == fills and (e["gaps"] or e["events"] == whole)),
                      lambda: f"of {whole} events and {fills} fills, a follower had {e}")
        for e in self.kinds["procedure_end"]:
            self.notes[f"{' '.join(e['words'][:2])} ended with {e['status']}" + (f": {e['text'].strip().splitlines()[-1][:110]}" if e["status"] and e["text"].strip() else "")] += 1
        if splits := [e for e in self.kinds["procedure_end"] if e["words"][0] == "partition" and e["status"] == 0]:
            self.checks["D104"] += sum(r.sent > splits[0]["t"] for r in self.requests.values())

    def judge_progress(self):
        """B2 while two members of a partition were stopped, and D90 while one process was."""
        processes, away = self.kinds["options"][0]["processes"], {}
        accepted = sorted((r for r in self.requests.values() if r.acked < NEVER), key=lambda r: r.sent)
        split = min((e["t"] for e in self.kinds["procedure"] if e["words"][0] == "partition"), default=NEVER)
        reads = [e for e in self.kinds["read"] if e["what"] == "balances" and e["status"] == 200]
        for e in self.entries:
            if e["k"] in ("killed", "paused"):
                away[e["name"]] = e["t"]
            elif e["k"] in ("start", "resumed") and e["name"] in away:
                partition = processes.get(e["name"], {}).get("partition")
                stopped = sorted(t for name, t in away.items() if processes.get(name, {}).get("partition") == partition)
                if partition == "order" and len(stopped) >= 2:
                    since = stopped[1] + 50_000
                    early = [r for r in accepted if r.sent > since and r.seq and self.told_seq[r.pair, r.seq] < e["t"]]
                    self.hold("D340", not early, lambda: f"matched while two members of the order log were stopped: {early[0]}")
                    new = {x["terms"]["reference"] for x in self.kinds["transfer"]} - {x["terms"]["reference"] for x in self.kinds["transfer"] if x["t"] < since}
                    early = [x for x in self.kinds["transferred"] if x["status"] == 200 and x["reference"] in new and x["t"] < e["t"]]
                    self.hold("D341", not early, lambda: f"confirmed while two members of the order log were stopped: {early[0]}")
                if isinstance(partition, int) and len(stopped) >= 2 and e["t"] < split:
                    since, mine = stopped[1] + 50_000, lambda account: account % self.options["partitions"] == partition
                    early = [r for r in accepted if r.sent > since and r.acked < e["t"] and mine(r.account)]
                    self.hold("B2", not early, lambda: f"acknowledged while two members were stopped: {early[0]}")
                    stale = [x for x in reads if x["start"] > since and x["t"] < e["t"] and mine(x["query"]["account"])]
                    self.hold("D95", not stale, lambda: f"a read was answered while two members were stopped: {stale[0]}")
                del away[e["name"]]
        results = sorted(self.told_seq[r.pair, r.seq] for r in accepted if r.seq)
        for begin, end in zip(self.kinds["begin"], self.kinds["end"]):
            self.notes["fault " + begin["what"]] += 1
            if begin["well"] and begin["what"] in ("kill", "kill_leader", "kill_gateway", "pause", "pause_leader", "pause_gateway", "cut_one", "cut_leader", "cut_gateway") and end["t"] - begin["t"] > 3e6:
                times = [begin["t"], *results[bisect_left(results, begin["t"]):bisect_left(results, end["t"])], end["t"]]
                longest = max(b - a for a, b in zip(times, times[1:]))
                self.hold("D90", longest < 10e6, f"no result for {longest / 1e6:.1f} s during the single fault {begin}")
        hindered = [(b["t"], e["t"]) for b, e in zip(self.kinds["begin"], self.kinds["end"]) if b["what"] in ("pause", "pause_gateway", "mixed", "cut_gateway", "narrow")]
        for e in self.kinds["answer"] + self.kinds["read"]:
            if e["t"] - e["start"] > 9e6 and not any(a < e["t"] and b > e["start"] for a, b in hindered):
                self.hold("D58", e["status"] is not None or e["t"] - e["start"] < 12.9e6, lambda: f"no answer after 13 s: {e}")
        if self.options["faults"] and set(self.options["faults"].split(",")) <= {"none", "hand_over", "move", "isolate", "roll", "grow", "drain_gateway"} and (not self.options["split"] or self.options["partitions"] == 1):
            starting = set()  # A gateway that is starting answers 503, but no longer once it has served a request.
            for start in (e for e in self.kinds["start"] if e["name"].startswith("gateway")):
                answers = [e for e in self.kinds["answer"] if f"gateway-{e.get('gateway')}" == start["name"] and start["t"] < e["start"] < start["t"] + 5e6]
                served = min((e["t"] for e in answers if e["status"] == 200), default=NEVER)
                starting |= {e["id"] for e in answers if e["m"].get("error") == "not_ready" and e["start"] < served}
            for r in self.requests.values():
                moves = r.account % 2 and r.void > split
                causeless = [a for a in r.got("refused") if a["reason"] not in ("pair_halted", "timer_fired", "bad_key", *["shard_recovering", "overloaded"] * moves, *["not_ready"] * (r.id in starting)) and r.copies == 1]
                self.hold("D13" + " D103" * (self.options["faults"] != "none") + " D104" * self.options["split"], not causeless, lambda: f"refused with no fault: {r}")
        for e in self.kinds["link"]:
            closed = any(c["words"][0] in ("venue", "pair") and c["t"] < e["t"] and c["words"][-1] in ("halt", "halted", "cancel-only") and
                         not any(u["words"][-1] == "open" and c["t"] < u["t"] < e["t"] - 3e6 for u in self.kinds["commanded"]) for c in self.kinds["command"])
            self.hold("D90", closed or not e["stalled"], lambda: f"nothing moved for {e['stalled']} during 15 s in which only these links were cut: {e['links']}; the leader was {e['leader']}")
        for e in self.kinds["damage"]:
            self.notes["damage " + e["how"]] += 1
            self.checks["B18" if e["how"] in ("cut", "zero", "torn", "flip", "segment") else "D96"] += 1
        self.checks["D97"] += sum(e["what"] in ("kill_all", "mid_recovery") for e in self.kinds["begin"])

    def run(self):
        self.judge()
        for promises, count in self.counts.items():
            for promise in promises.split():
                self.checks[promise] += count
        return self

    def judge(self):
        self.judge_deaths()
        if self.options.get("stories"):
            self.books, self.blind = {}, False
            for e in self.kinds["story"]:
                if e.get("known") and not e["right"]:
                    self.known(e["known"], e["promises"], lambda: e["text"])
                else:
                    self.hold(e["promises"], e["right"], e["text"])
            return
        self.read()
        self.judge_processes()
        self.replay()
        if not self.blind:
            for step in self.read_money, self.judge_requests, self.judge_views, self.judge_removals, self.judge_money, self.judge_end, self.judge_reads, self.judge_keys, self.judge_progress:
                step()
            for module in hazards, makers, records, markets, payouts, stopping:
                module.judge(self)
            if self.afterwards:
                import restoring
                restoring.judge(self)


def load(folder):
    return [json.loads(line) for name in ("record.jsonl", "java.jsonl") for line in open(folder / name) if line.endswith("\n")]


def order(promise):
    return promise[0], int(promise[1:])


def main(folder):
    gc.disable()
    entries = load(folder)
    errors = [e for e in entries if e["k"] == "harness_error"]
    if not any(e["k"] == "complete" for e in entries):
        print("NOT STAGED: the record is not complete")
        return 2
    judge = Judge(entries).run()
    for note, count in sorted(judge.notes.items()):
        if count:
            print(f"note: {note} x{count}")
    for promise in sorted(judge.broken, key=order):
        print(f"BROKEN {promise}: {len(judge.broken[promise])} of {judge.checks[promise]}")
    # By check, so that many cases of one bug hide no other.
    for (promises, site), texts in sorted(judge.sites.items()):
        for text in texts[:len(texts) if judge.kinds["story"] else 2]:
            print(f"    {promises} ({site}, x{len(texts)}): {text[:1500]}")
    for e in errors[:3]:
        print("the recorder failed:", e["text"])
    print("checks:", " ".join(f"{p}={judge.checks[p]}" for p in sorted(judge.checks, key=order) if judge.checks[p]))
    (folder / "verdict.json").write_text(json.dumps(dict(options=judge.options, checks=judge.checks, broken={p: (len(v), v[:20]) for p, v in judge.broken.items()}, notes=judge.notes,
                                                          faults=len(judge.kinds["begin"]), requests=len(judge.requests)), indent=1))
    trades = sum(len(book.trades) for book in judge.books.values())
    staged = not errors and not judge.blind and (trades >= 20 or judge.kinds["story"])
    word = "FAIL" if judge.broken else "PASS" if staged else "NOT STAGED"
    print(f"{word}: seed {judge.options['seed']}, {len(judge.kinds['begin'])} faults, {len(judge.requests)} recorded requests, {trades} trades, {sum(judge.checks.values())} checks; "
          f"broken: {' '.join(sorted(judge.broken, key=order)) or 'none'}")
    return 1 if judge.broken else 0 if staged else 2
