#!/usr/bin/python3
"""Nothing fails. While a venue trades, a client reads one account's latest fills again and again. That account's orders have the ids 1, 2, 3
and so on, and each fills once, so every page must count down by one. Small segments make the ledger's index gain a file many times a
second, as it otherwise does for each 32 MiB.

Promise (docs/http.md): `fills` gives every fill of the account from the ledger, newest first.
Right: no page has a fill twice, or leaves one out.
With `control`, the segments have their default size, so the index does not change during the reads.
"""
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from rig import CONTROL, NotStaged, Venue, main, say

TRADES, RATE, EVERY, ACCOUNT = 10000, 500, 10, 3
HEADER = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"


def orders():
    for n in range(TRADES):
        seller, order = (ACCOUNT, n // EVERY + 1) if n % EVERY == 0 else (1, n + 1)
        yield f"{n * 10**6 // RATE},{seller},new,{order},X-Q,sell,limit,gtc,1,1,\n"
        yield f"{n * 10**6 // RATE},2,new,{n + 1},X-Q,buy,limit,gtc,1,1,\n"


def case(folder):
    venue = Venue(folder / "k").create("--gateways", 1, "--matching", 2, **({} if CONTROL else dict(segment_bytes=1024))).fund()

    def read():
        status, answer = venue.call("fills", account=ACCOUNT, limit=200)
        ids = [fill["client_order_id"] for fill in answer["fills"]] if status == 200 else []
        # A last page must go down to the first fill.
        return ids + [0] if ids and not answer.get("next_page") else ids

    def keep_reading():
        pages = []
        while not sending.done():
            pages.append(read())
        return pages

    with ThreadPoolExecutor(4) as threads:
        sending = threads.submit(venue.run, "send", "--file", venue.file(HEADER + "".join(orders())))
        pages = [page for reader in [threads.submit(keep_reading) for _ in range(3)] for page in reader.result() if page]
        sending.result()
    settled = [fill["client_order_id"] for fill in venue.ask("history", account=ACCOUNT)["fills"]]
    if len(pages) < 50 or settled != list(range(1, len(settled) + 1)):
        raise NotStaged("there were too few reads, or the orders did not fill in turn")
    steps = [[(a, b) for a, b in zip(page, page[1:]) if b != a - 1] for page in pages]
    repeating = [odd for odd in steps if any(b >= a for a, b in odd)]
    lacking = [odd for odd in steps if any(b < a for a, b in odd)]
    say("steps back up:", repeating[:5], "and steps over fills:", lacking[:5])
    return bool(repeating or lacking), f"of {len(pages)} pages, {len(repeating)} had fills twice, and {len(lacking)} left fills out"


main(case)
