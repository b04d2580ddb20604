"""A busy FIX firm that changes gateway, resends what it is asked for, and confirms nothing until its session stalls.

It has a process of its own, so that it neither starves the other clients nor waits for them."""

import collections
import contextlib
import itertools
import multiprocessing
import select
import time

import custody
from fresh import claim, place, totals
from probes import insist
from streams import FixSession
from venue import FIRM, FIRM_MAKER, POCKET

PAIR, ASK, STAKE = "LFIX", 2, 100_000_000
ORDERS_A_SECOND, WINDOW = 6000, 30_000
CONFIRMS_AFTER, LEAVES_AFTER, GIVES_UP_AFTER = 1.5, 4, 120
# Twice the manual's figure, which is for reports of a usual size.
MOST_UNCONFIRMED = 600_000


class Firm(FixSession):
    """Most orders buy one lot from a standing offer. Every tenth rests, and its cancel follows at once."""

    def __init__(self, venue, stopping):
        super().__init__(venue, "FIRM", "KESTREL")
        self.stopping, self.out, self.stored = stopping, bytearray(), {}
        self.story, self.waiting, self.bought, self.logouts = {}, set(), collections.Counter(), collections.Counter()
        self.tests, self.unconfirmed, self.most_unconfirmed, self.resent = [], 0, 0, 0
        self.reported = time.monotonic()

    def send(self, kind, fields, number=None):
        if kind in ("D", "F") and not number:
            self.stored[self.next_out] = kind, fields
            self.story[fields[11]] = ""
            self.waiting.add(fields[11])
        self.out += self.encode(kind, fields, number)

    def trade(self):
        n = len(self.story)
        common = {1: FIRM[n // 11 % len(FIRM)], 55: PAIR, 54: 1, 60: time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())}
        if n % 11 < 9:
            self.send("D", {11: f"take-{n}", **common, 38: 1, 40: 2, 44: ASK})
        else:
            self.send("D", {11: f"rest-{n}", **common, 38: 1, 40: 2, 44: ASK - 1})
            self.send("F", {11: f"pull-{n}", **common, 41: f"rest-{n}"})

    def resend(self, first):
        for number in range(first, self.next_out):
            if number in self.stored:
                kind, fields = self.stored[number]
                self.send(kind, {122: fields[60], **fields}, number)
                self.resent += 1
            else:
                self.send("4", {123: "Y", 36: number + 1}, number)

    def hear(self, message):
        kind, number = message["35"], int(message["34"])
        if kind in ("A", "2"):
            self.resend(int(message.get("7") or message.get("789") or self.next_out))
        elif kind == "5":
            self.logouts[message.get("58", "").split(":")[0]] += 1
            raise ConnectionError
        elif kind == "1":
            self.tests.append(message["112"])
        if number != self.next_in:
            return
        self.next_in = int(message["36"]) if kind == "4" else number + 1
        if kind in ("8", "9", "j", "3"):
            name = message.get("11") or self.stored[int(message["45"])][1][11]
            refused = "retry=Y" in message.get("58", "") or kind == "j"
            self.story[name] = self.story.get(name, "?") + ("R" if refused else message.get("150", kind))
            if not (name.startswith("take") and message.get("150") == "0"):
                self.waiting.discard(name)
            if message.get("150") == "F":
                self.bought[int(message["1"])] += 1
            self.unconfirmed, self.reported = self.unconfirmed + 1, time.monotonic()
            self.most_unconfirmed = max(self.most_unconfirmed, self.unconfirmed)

    def session(self):
        self.out.clear()
        self.tests.clear()
        self.log_on({108: 30, 789: self.next_in, 9002: f"{FIRM[0]}-{FIRM[-1]}"})
        self.socket.setblocking(False)
        rest, logged_on = b"", False
        heard = due = time.monotonic()
        while self.waiting or not self.stopping.is_set():
            readable, writable, _ = select.select([self.socket], [self.socket] * bool(self.out), [], 0.002)
            if writable:
                del self.out[:self.socket.send(self.out[:1 << 18])]
            if readable:
                if not (data := self.socket.recv(1 << 18)):
                    return False
                rest, heard = rest + data, time.monotonic()
                start = 0
                while 0 <= (end := rest.find(b"\x0110=", start)) <= len(rest) - 8:
                    self.hear(dict(field.split("=", 1) for field in rest[start:end].decode().split("\x01")))
                    start, logged_on = end + 8, True
                rest = rest[start:]
            at = time.monotonic()
            if at - heard > LEAVES_AFTER:
                return False
            # A stalled session is not silent, since it repeats its TestRequest.
            if self.tests and at - self.reported > CONFIRMS_AFTER:
                for test in self.tests:
                    self.send("0", {112: test})
                self.tests, self.unconfirmed = [], 0
            due = max(due, at - 0.1)
            while logged_on and due < at and len(self.waiting) < WINDOW and not self.stopping.is_set():
                self.trade()
                due += 1 / ORDERS_A_SECOND
        return True

    def run(self, pipe):
        calm = time.monotonic()
        for address in itertools.cycle(self.venue.fix):
            with contextlib.suppress(OSError), self.connect(address):
                if self.session():
                    break
            calm = calm if self.stopping.is_set() else time.monotonic()
            if time.monotonic() - calm > GIVES_UP_AFTER:
                break
            time.sleep(0.1)
        pipe.send((self.story, self.bought, self.logouts, self.most_unconfirmed, self.resent))


def open_for_business(venue):
    """Call it before any thread starts. Gives the function that ends the firm's day, and records it."""
    insist(venue, "pair", "add", PAIR, "--base", "GOLD", "--quote", "COIN", "--tick-size", 1, "--lot-size", 1)
    for account in *FIRM, FIRM_MAKER:
        custody.move(venue, "deposit", {**custody.wire(venue, account, STAKE), "asset": "COIN" if account in FIRM else "GOLD"})
    place(venue, "the firm's offer", venue.order(FIRM_MAKER, PAIR, "sell", ASK, STAKE))
    processes = multiprocessing.get_context("fork")
    stopping, (ours, theirs) = processes.Event(), processes.Pipe(duplex=False)
    processes.Process(target=Firm(venue, stopping).run, args=[theirs], daemon=True).start()
    theirs.close()

    def close():
        stopping.set()
        record(venue, *ours.recv())

    return close


def record(venue, story, bought, logouts, most_unconfirmed, resent):
    """Each request's story is its ExecTypes in order, with R for a refusal and 9 for a cancel's rejection."""
    stories = collections.defaultdict(list)
    for name, told in story.items():
        kind, number = name.split("-")
        if kind != "pull":
            stories[told if kind == "take" else f"{told}/{story[f'pull-{number}']}"].append(name)
    venue.note("firm", stories={told: [len(names), names[:3]] for told, names in stories.items()},
               logouts=logouts, most_unconfirmed=most_unconfirmed, resent=resent)
    print("firm:", {told: len(names) for told, names in stories.items()}, f"at most {most_unconfirmed} unconfirmed, {resent} resent")
    claim(venue, "a FIX client that confirms stays", logouts["too_slow"], 0)
    claim(venue, "a FIX session stalls", most_unconfirmed < MOST_UNCONFIRMED, True)
    left = []
    for account in FIRM:
        claim(venue, "FIX orders and money agree", totals(venue, account),
              {"GOLD": POCKET + bought[account], "COIN": POCKET + STAKE - ASK * bought[account]})
        left += venue.decided("GET", "orders", {"account": account})[1]["orders"]
    claim(venue, "FIX orders and money agree", len(left), len(stories["0/R"]))
    claim(venue, "FIX orders and money agree", totals(venue, FIRM_MAKER)["GOLD"], POCKET + STAKE - bought.total())
