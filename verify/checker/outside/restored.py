"""The clients come back to a venue that has been restored from a backup and the archive."""

import asyncio
import json
from urllib.parse import urlencode

import custody
import streams
from fresh import claim
from guards import outcome
from venue import ALL_ACCOUNTS, MAKER, TAKER, VAULT


def trades(venue):
    return [line.split(",") for line in venue.must("trades").splitlines()[1:] if not line.startswith("L")]


def first_word(venue, path):
    async def listen():
        async with streams.connect(venue, 0, path) as connection:
            return json.loads(await connection.recv()).get("error")

    return asyncio.run(asyncio.wait_for(listen(), 10))


def restore(venue, backup, name, *options):
    venue.folder = venue.scratch / name
    venue.must("restore", "--from", backup["folder"], "--keep-keys", "trader,bank,accountant", *options)
    venue.must("up")
    return venue.decided("GET", "listing", {})[1]["history"]


def come_back(venue, stream_cursor, drop_copy):
    # The archive keeps only what follows the last two backups, and its replay ends at a fork.
    backup = [b for b in venue.record["backup"] if b["code"] == 0 and b["began"] > venue.grown][-2:][0]
    before, balances = trades(venue), sorted(line.split(",")[:3] for line in venue.must("balances").splitlines())
    venue.must("down")
    bare = restore(venue, backup, "bare", "--no-archive")
    venue.note("restored", began=backup["began"], trades=[trade[:2] for trade in trades(venue)])
    venue.must("down")

    history = restore(venue, backup, "restored")
    claim(venue, "histories are new", len({0, bare, history}), 3)
    claim(venue, "the archive is replayed", trades(venue) == before, True)
    claim(venue, "the archive is replayed", sorted(line.split(",")[:3] for line in venue.must("balances").splitlines()) == balances, True)

    with drop_copy.connect(venue.fix[0]):
        drop_copy.log_on({9002: ALL_ACCOUNTS})
        logout = next(drop_copy.messages())
    for door, said in [
            ("stream", first_word(venue, "stream?" + urlencode({"accounts": ALL_ACCOUNTS, "cursor": stream_cursor}))),
            ("ledger", venue.decided("GET", "ledger", {"cursor": venue.ledger_cursor}, venue.key("keys/accountant"))[1].get("error")),
            ("HTTP", venue.decided("POST", "orders?history=0", venue.order(TAKER, "Q0"))[1].get("error")),
            ("FIX", logout.get("58", "")[:len("history_ended")])]:
        claim(venue, "an ended history is told", [door, said], [door, "history_ended"])

    withdrawal = custody.wire(venue, VAULT, 1)
    claim(venue, "a restored venue is closed", [
        venue.must("orders").splitlines()[1:],
        venue.decided("POST", "orders", venue.order(TAKER, "Q0"), final=["pair_halted"])[1].get("error"),
        venue.decided("POST", "withdrawals", withdrawal, venue.key("keys/bank"), final=["venue_halted"])[1].get("error"),
        venue.decided("GET", "listing", {}, venue.key("keys/reader"))[0]], [[], "pair_halted", "venue_halted", 401])
    venue.must("venue", "open")
    outcome(venue, venue.order(MAKER, "M0", "sell"))
    claim(venue, "a restored venue opens", [outcome(venue, venue.order(TAKER, "M0")), custody.move(venue, "withdraw", withdrawal)[0]],
          [["filled", 1], 200])
    newest = venue.decided("GET", "fills", {"account": TAKER, "limit": 1})[1]["fills"][0]
    claim(venue, "histories are new", newest["history"], history)
