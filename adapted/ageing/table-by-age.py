#!/usr/bin/python3
"""Times each read, `reverse` and a restart at 1, 10 and 100 times a quarter of an hour of the peak's index files. Argument: folder or bucket."""
import sys, time, os
sys.dont_write_bytecode = True
sys.path.insert(0, "/work/shared/repro/open/ageing")
from aged import feed_delay
from bucket import Bucket
from rig import BASE_PORT, Venue, main, say, until

def case(folder):
    bucket = Bucket(BASE_PORT + 190) if "bucket" in sys.argv else None
    venue = Venue(folder / "k").create("--gateways", 1, "--matching", 2, bucket=bucket, segment_bytes=1024, backup_interval_ms=0, failure_timeout_ms=3000).fund()
    venue.trade(1, 1, 3, 4)
    def count(place, suffix):
        if bucket:
            return len(bucket.names(f"/{place}/.*{suffix}$"))
        return sum(1 for _ in (folder / "k/archive").glob(f"{place.replace('.', '?')}/*{suffix}"))
    def settled():
        look = lambda: [count(p, s) for p, s in (("ledger", "segment"), ("ledger-index", "index"), ("ledger-index", "merged1"), ("ledger-index", "market0"), ("ledger-index", "market1"), ("shard-.", "segment"), ("shard-.-index", "index"), ("shard-.-index", "merged1"))]
        before = look(); time.sleep(7)
        return before == look() and before
    def pages(path, field, rows, **query):
        page, got, n = {}, 0, 0
        while True:
            answer = venue.ask(path, seconds=120, **query, **page); n += 1
            got += len(answer[field])
            if got >= 100 or not answer.get("next_page"):
                assert got >= rows, (path, got)
                return f" ({n} pages)" if n > 1 else ""
            page = dict(page=answer["next_page"])
    trades, table = 1, {}
    for files in map(int, os.environ.get("AGES", "13,130,1300").split(",")):
        if bucket: bucket.seconds = 0
        have = count("ledger-index", "index")
        while have < files * 0.97:
            more = min(100000, max(200, int((files - have) * (trades / have if have else 20))))
            venue.trade(more, 3000); trades += more
            have = until("the archive", settled, 600)[1]
        say("trades", trades, "files", settled())
        if bucket: bucket.seconds = 0.02
        now = time.time_ns() // 1000
        def feed():
            assert feed_delay(venue, f"r{time.time_ns()}", 120) is not None
        def cli(*args):
            venue.run(*args)
        def restart():
            venue.run("restart", "settlement-0", "settlement-1")
        for name, read in (
            ("quiet fills", lambda: pages("fills", "fills", 1, account=3)),
            ("new fills", lambda: pages("fills", "fills", 0, account=9)),
            ("busy fills", lambda: pages("fills", "fills", 100, account=1)),
            ("quiet /v1/history", lambda: pages("history", "fills", 1, account=3)),
            ("quiet closed", lambda: pages("orders/closed", "orders", 1, account=3)),
            ("busy closed", lambda: pages("orders/closed", "orders", 100, account=1)),
            ("feed", feed),
            ("candles", lambda: venue.ask("candles", seconds=20, pair="X-Q") and ""),
            ("status (a command's own start)", lambda: cli("status")),
            ("statement", lambda: cli("statement", "--account", 1, "--from", now)),
            ("history", lambda: cli("history", "--account", 1, "--order", trades // 2)),
            ("reverse", lambda: cli("reverse", "--pair", "X-Q", "--trade", trades // 2)),
            ("restart", restart),
            ("feed after it", feed),
            ("quiet fills after it", lambda: pages("fills", "fills", 1, account=3))):
            took = []
            for _ in range(1 if name in ("reverse", "restart") or "after" in name else 3):
                began = time.monotonic()
                try:
                    note = read() or ""
                except Exception as error:
                    note = f" FAILED {error}"; took.append(0); break
                took.append(time.monotonic() - began)
            table.setdefault(name, []).append(f"{sorted(took)[len(took) // 2]:.2f}{note}")
        for name, cells in table.items():
            print(f"| {name} | " + " | ".join(cells) + " |", flush=True)
        print("load", os.getloadavg(), flush=True)
    return False, "measured"

main(case)
