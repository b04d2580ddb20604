"""Short stories, each told over and over while processes fail. They record; judge.py decides."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import streams
from venue import BANK, FAST, FROZEN, KEYED, LEAVER, LIMITED, MAKER, ONCE, PUBLIC_PAIRS, TAKER, TIMED, TRADERS, now

RATE_LIMIT = 20


def operate(venue, *words):
    """Gives whether the action is known to have been taken."""
    done = venue.command(*words)
    venue.note("operation", words=[str(word) for word in words], code=done.returncode, error=done.stderr)
    return done.returncode == 0


def insist(venue, *words):
    failures = 0
    while failures < 10:
        # No trade can be reversed while a partition is being added.
        excused = words[0] == "reverse" and venue.growing.is_set()
        if operate(venue, *words):
            return
        failures += not excused
    raise RuntimeError(f"{words} keeps failing")


def racing_copies(venue):
    order = venue.order(ONCE, "Q0", tif="ioc")
    with ThreadPoolExecutor(3) as pool:
        answers = list(pool.map(lambda _: venue.decided("POST", "orders", order), range(3)))
    venue.note("copies", request=order, answers=answers)
    venue.expect("once", {**order, "price": "11"}, ["duplicate_id"])
    venue.expect("deadlines", venue.order(ONCE, "Q0", valid_until=now() - venue.skew_us - 1000), ["stale"])
    venue.expect("deadlines", venue.order(ONCE, "Q0", expires_at=now() + 300_000), ["accepted"])
    venue.expect("bad input", venue.order(ONCE, "Q0", surprise=1), ["malformed"])


def timer(venue):
    order = venue.order(TIMED, "Q0")
    venue.expect("timers", order, ["accepted"])
    fields, started, status = {"account": TIMED, "timer": "outside", "generation": 0}, now(), 409
    while status == 409:
        status, answer = venue.decided("POST", "cancel-after", {**fields, "timeout_ms": 1500})
        fields["generation"] = answer["generation"]
        if status == 409 and not venue.decided("GET", "orders", {"account": TIMED})[1]["orders"]:
            break  # It has fired before its start was answered.
    for _ in range(3):
        time.sleep(0.5)
        sent = now()
        if venue.decided("POST", "renew-timer", fields)[0] != 200:
            break
        started = sent
    venue.note("timer", order=order["client_order_id"], not_before=started + 1_500_000, timeout_ms=1500)
    venue.await_no_orders(TIMED, "timers")


def disconnect(venue):
    order, started = venue.order(LEAVER, "Q0"), now()
    if random.choice([streams.leave_by_fix, streams.leave_by_websocket])(venue, order, 1000):
        venue.note("timer", order=order["client_order_id"], not_before=started + 1_000_000, timeout_ms=1000)
        venue.await_no_orders(LEAVER, "timers")
    else:
        # The session's timer may still be running, and would take the next story's order early.
        while any(p["state"] != "live" for p in venue.processes()):
            pass
        time.sleep(3)


def keys(venue):
    name = f"k{next(venue.ids)}"
    if not operate(venue, "key", "issue", name, "--access", "trade", "--accounts", KEYED):
        return
    key = venue.key(f"keys/{name}")
    venue.expect("issued keys", venue.order(KEYED, "Q0", tif="ioc"), ["accepted"], key)
    venue.expect("keys' rights", venue.order(ONCE, "Q0"), ["forbidden"], key)
    venue.expect("keys' rights", venue.order(KEYED, "Q0"), ["forbidden"], venue.key("keys/reader"))
    if operate(venue, "key", "revoke", name):
        for _ in range(4):
            venue.expect("revoked keys", venue.order(KEYED, "Q0"), ["bad_key", "forbidden"], key)


def open_order_limit(venue):
    for allowed in ["accepted"] * 3 + ["too_many_orders"]:
        venue.expect("open-order limit", venue.order(LIMITED, "Q0"), [allowed], venue.key("keys/limited"))
    venue.cancel_all(LIMITED)


def rate_limit(venue):
    sent = now()
    status, _ = venue.call("POST", "orders", venue.order(FAST, "Q0", tif="ioc"), venue.key("keys/slow"))
    venue.note("rated", sent=sent, status=status)


def freeze(venue):
    venue.expect("freezes", venue.order(FROZEN, "Q0"), ["accepted"])
    insist(venue, "account", "freeze", FROZEN)
    venue.expect("freezes", venue.order(FROZEN, "Q0"), ["account_frozen"])
    venue.await_no_orders(FROZEN, "freezes")
    insist(venue, "account", "unfreeze", FROZEN)


def pair_terms(venue):
    state, reason = random.choice(
        [("halted", "pair_halted"), ("cancel-only", "pair_cancel_only"), ("post-only", "pair_post_only")])
    fee = random.randint(1, 99)
    maker, taker = venue.order(MAKER, "Q1", "sell", 1, 10_000), venue.order(TAKER, "Q1", "buy", 1, 10_000)
    venue.expect("pair states", maker, ["accepted"])
    insist(venue, "pair", "state", "Q1", state)
    venue.expect("pair states", venue.order(TAKER, "Q1", quantity=10_000), [reason])
    insist(venue, "pair", "fees", "Q1", "--maker-fee-bps", fee, "--taker-fee-bps", fee + 1)
    insist(venue, "pair", "state", "Q1", "open")
    venue.expect("pair states", taker, ["accepted"])
    venue.note("fees", due=[[maker["client_order_id"], fee], [taker["client_order_id"], fee + 1]])
    insist(venue, "reverse", "--pair", "Q1", "--trade", len(venue.record["fees"]))


def transfers(venue):
    """Each batch runs twice at once, and then until it succeeds."""
    batch, (verb, amount) = next(venue.ids), random.choice([("deposit", 7), ("withdraw", -3)])
    file = venue.scratch / "batch.csv"
    file.write_text("account,asset,amount\n" + f"{BANK},GOLD,{abs(amount)}\n" * 500)
    words = verb, "--file", file, "--batch", f"b{batch}"
    with ThreadPoolExecutor(2) as pool:
        if all(list(pool.map(lambda _: venue.command(*words).returncode, range(2)))):
            insist(venue, *words)
    venue.note("transfer", amount=500 * amount, rows=500, reference=f"b{batch}")


def reads(venue):
    status, depth = venue.call("GET", "depth", {"pair": random.choice(PUBLIC_PAIRS), "limit": 100})
    if status == 200:
        venue.note("depth", **depth)
    for path in "history", "fills":
        sent, account = now(), random.choice(TRADERS)
        status, answer = venue.call("GET", path, {"account": account})
        if status == 200:
            venue.note("fills", path=path, sent=sent, account=account,
                       fills=[[f["pair"], f["trade_seq"], f["price"], f["quantity"]] for f in answer["fills"]][-300:])


def backup(venue):
    time.sleep(20)
    back_up_now(venue)


def back_up_now(venue):
    began, folder = now(), venue.scratch / f"backup-{next(venue.ids)}"
    done = venue.command("backup", "--to", folder)
    venue.note("backup", began=began, folder=str(folder), code=done.returncode, error=done.stderr)


# Each story, and the seconds between its tellings.
STORIES = {racing_copies: 0.05, timer: 0, disconnect: 0.1, keys: 1, open_order_limit: 0.1, rate_limit: 0.01, freeze: 1, pair_terms: 0,
           transfers: 2, reads: 0.3, backup: 10}
