#!/usr/bin/python3
"""In a venue that is a minute old, the first archived files of a shard's record of orders are lost, and `audit` says so. Both twins are then
moved, one after the other. The files are as lost as before, so `audit` or `status` must still say so.
With `restore`, the venue is restored from that archive instead, and the restore, its check, `audit` or `status` must say so.
With `middle`, the files after the first are lost instead. In the control the venue is only restarted.
"""
from archived_venue import *

with scratch() as folder:
    k = Venue(folder / "k").create("--matching", 4, "--gateways", 1, archive_funds_bytes=0, **{**SMALL, "segment_bytes": 16384, "funds_segment_bytes": 16384}).fund(22)
    k.run("send", "--file", k.file("first.csv", ORDERS + "".join(f"{n * 500},21,new,{n + 1},BTC-USD,buy,limit,ioc,1,1,\n" for n in range(1000))))
    k.trade(3000, rate=4000)
    k.run("backup")

    def trimmed():
        k.trade(300)
        return all(min(int(f.stem) for f in log.glob("[0-9]*.segment")) > 60000 for log in k.dir.glob("data/*/log/shard-0"))

    def is_told():
        audit, closed = k.run("audit", check=False), k.run("orders", "--closed", "--account", 21, check=False)
        holes = {s["hole"] for p in k.processes().values() for s in p.get("services") or [] if s["hole"]}
        print(f"audit: {audit.returncode} {audit.said}\nholes: {holes}\nclosed: {len(closed.stdout.splitlines()) - 1} of 1000, exit {closed.returncode}, {closed.stderr!r}")
        return bool(audit.returncode or holes)

    until(trimmed, 60, "the logs to be trimmed")
    k.run("backup"), k.run("backup")
    for file in sorted((k.dir / "archive/shard-0").glob("*.segment"))[int("middle" in sys.argv):]:
        if int(file.stem) < 30000:
            file.unlink()
    if not is_told():
        verdict(2, "could not stage the case: the loss was not noticed at all")

    if CONTROL:
        k.run("down", check=False), k.run("up")
    elif "restore" in sys.argv:
        k.run("down", check=False)
        old, k = k, Venue(folder / "new")
        check, restored = kestrel("restore", "--from", old.dir / "archive", check=False), k.restore(old.dir / "archive", slot=1)
        print("check:", check.returncode, check.said, "\nrestore:", restored.stderr)
        if check.returncode or "shard-0" in restored.stderr:
            verdict(0, "the restore names the loss")
        k.run("up")
    else:
        matching = {name: any(s.get("service", s.get("name")) == "shard-0" for s in p["services"]) for name, p in k.processes().items() if p["role"] == "matching"}
        for source, target in zip([n for n in matching if matching[n]], [n for n in matching if not matching[n]]):
            k.run("shard move", 0, "--from", source, "--to", target)
            until(lambda: not any((k.dir / "data" / source).glob("log/shard-0/*.segment")), 40, "the old twin to be let go")
            print("moved from", source)
    told = is_told()
    verdict(int(not told), "the loss is " + ("still named" if told else "named no more"))
