"""A test cluster as a user sees it, through commands and HTTP, and the record of what was sent and got."""

import collections
import http.client
import itertools
import json
import subprocess
import threading
import time
import tomllib
from pathlib import Path
from urllib.parse import urlencode

LAUNCHER = Path(__file__).resolve().parents[3] / "kestrel"
FIRST = 9_000_000
TRADERS = range(FIRST + 1, FIRST + 5)
ONCE, TIMED, KEYED, FROZEN, MAKER, TAKER, LIMITED, FAST, LEAVER, BANK, VAULT = range(FIRST + 5, FIRST + 16)
ACCOUNTS = range(FIRST + 1, VAULT + 1)
ALL_ACCOUNTS = f"{ACCOUNTS[0]}-{ACCOUNTS[-1]}"
PUBLIC_PAIRS = ["M0", "M1"]
OPENING = 1_000_000_000
FIRM, NEIGHBOURS, FIRM_MAKER = range(FIRST + 91, FIRST + 95), range(FIRST + 95, FIRST + 99), FIRST + 99
UNUSED = range(FIRST + 101, FIRST + 20_001)
SMALL_ACCOUNTS = range(FIRM[0], UNUSED.stop)
POCKET = 1000
NO_ANSWER = 0


def now():
    return time.time_ns() // 1000


def kestrel(*words):
    return subprocess.run([LAUNCHER, *map(str, words)], capture_output=True, text=True, timeout=600)


class Venue:
    def __init__(self, scratch, folder=None, skew_us=0):
        self.scratch, self.skew_us = scratch, skew_us
        self.folder = folder or scratch / "cluster"
        self.credentials = self.folder / "credentials"
        self.ids = itertools.count(1)
        self.unused = iter(UNUSED)
        self.stopping = threading.Event()
        self.finished = threading.Event()
        self.growing = threading.Event()
        self.record = collections.defaultdict(list)
        self.turn = itertools.count()
        self.began, self.grown, self.ledger_cursor = now(), 0, None

    def note(self, kind, /, **fields):
        self.record[kind].append({"at": now(), **fields})

    def command(self, *words):
        return kestrel(*words, "--dir", self.folder)

    def must(self, *words):
        done = self.command(*words)
        if done.returncode:
            raise RuntimeError(f"{words}: {done.stderr}")
        return done.stdout

    def processes(self):
        return json.loads(self.command("status", "--json").stdout)["processes"]

    def discover(self):
        gateways = [p["endpoints"] for p in self.processes() if p["role"] == "gateway"]
        self.http = [g["http"].split("://")[1] for g in gateways]
        self.fix = [g["fix"] for g in gateways]
        self.trader = self.key("trader")

    def key(self, name):
        """From the first folder, as a restored one has no files for the keys that it kept."""
        key = tomllib.loads((self.credentials / f"{name}.toml").read_text())
        return f"{key['id']}:{key['secret']}"

    def call(self, method, path, fields, key=None):
        """One attempt, on the next gateway."""
        connection = http.client.HTTPConnection(self.http[next(self.turn) % len(self.http)], timeout=3)
        query, body = ("?" + urlencode(fields), None) if method == "GET" else ("", json.dumps(fields))
        try:
            connection.request(method, f"/v1/{path}{query}", body, {"Authorization": f"Bearer {key or self.trader}"})
            answer = connection.getresponse()
            return answer.status, json.loads(answer.read())
        except (OSError, http.client.HTTPException):
            return NO_ANSWER, {}
        finally:
            connection.close()

    def decided(self, method, path, fields, key=None, final=()):
        """Resends until the answer is one that ends resending."""
        give_up = time.monotonic() + 120
        while time.monotonic() < give_up:
            status, answer = self.call(method, path, fields, key)
            if status not in (NO_ANSWER, 429, 503, 504) or answer.get("error") in final:
                return status, answer
            time.sleep(0.05)
        raise RuntimeError(f"no decision in 120 s: {path} {fields} {status} {answer}")

    def order(self, account, pair, side="buy", price=10, quantity=1, **more):
        return {"account": account, "client_order_id": next(self.ids), "pair": pair, "side": side,
                "price": str(price), "quantity": str(quantity), **more}

    def expect(self, promise, order, allowed, key=None, path="orders"):
        """Records a request whose answer, "accepted" or an error's name, must be one of those allowed."""
        sent = now()
        status, answer = self.decided("POST", path, order, key, final=["pair_halted"])
        got = "accepted" if status == 200 else answer.get("error")
        self.note("answer", promise=promise, request=order, sent=sent, allowed=allowed, got=got)

    def cancel_all(self, account):
        self.decided("POST", "mass-cancels", {"account": account, "client_order_id": next(self.ids)})

    def await_no_orders(self, account, promise):
        give_up = time.monotonic() + 90
        while (left := self.decided("GET", "orders", {"account": account})[1]["orders"]) and time.monotonic() < give_up:
            time.sleep(0.2)
        self.note("cleared", promise=promise, left=left)
