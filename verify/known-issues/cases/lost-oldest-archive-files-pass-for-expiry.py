#!/usr/bin/python3
"""The archive keeps the funds log and the record of orders for 30 days. In a venue that is a minute old, the first files of both are lost.
`audit` or `status` must say so. In the control the files after the first are lost instead.
"""
from archived_venue import *

with scratch() as folder:
    k = Venue(folder / "k").create("--matching", 2, "--gateways", 1, archive_funds_bytes=0, **{**SMALL, "segment_bytes": 16384, "funds_segment_bytes": 16384}).fund(22)
    k.run("send", "--file", k.file("first.csv", ORDERS + "".join(f"{n * 500},21,new,{n + 1},BTC-USD,buy,limit,ioc,1,1,\n" for n in range(1000))))
    k.trade(3000, rate=4000)
    k.run("backup")

    def trimmed():
        k.trade(300)
        return all(min(int(f.stem) for f in log.glob("[0-9]*.segment")) > 60000 for name in ("funds-0", "shard-0") for log in k.dir.glob(f"data/*/log/{name}"))

    until(trimmed, 60, "the logs to be trimmed")
    k.run("backup"), k.run("backup")
    for name in "funds-0", "shard-0":
        for file in sorted((k.dir / "archive" / name).rglob("*.segment"))[int(CONTROL):]:
            if int(file.stem) < 30000:
                print("lost", file.relative_to(k.dir))
                file.unlink()

    audit = k.run("audit", check=False)
    holes = {s["hole"] for p in k.processes().values() for s in p.get("services") or [] if s["hole"]}
    closed = k.run("orders", "--closed", "--account", 21, check=False)
    history = k.run("history", "--account", 21, "--order", 1, check=False)
    print("audit:", audit.said, "\nhistory:", history.returncode, history.said, "\nclosed:", closed.returncode, closed.stderr)
    verdict(int(audit.returncode == 0 and not holes), f"audit exits with {audit.returncode}, status names {len(holes)} holes, and orders --closed lists "
            f"{max(0, len(closed.stdout.splitlines()) - 1)} of 1000 with exit {closed.returncode} and says {closed.stderr.strip()!r}")
