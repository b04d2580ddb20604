"""One run: starts a venue, trades through faults, lets it come to rest, and writes down how it ends."""
import asyncio
import csv
import io
import json
import random
import subprocess
import time
from pathlib import Path

import hazards
import makers
import ordeals
import payouts
import records
import restoring
import sites
from clients import *
from cluster import BACKGROUND_ACCOUNTS, BACKGROUND_PAIRS, Cluster, Faults
from common import *
from stories import Stories

HERE = Path(__file__).resolve().parent


def java_command(cluster):
    """The JDK, and the jars that the running processes use."""
    words = Path(f"/proc/{next(iter(cluster.running.values())).pid}/cmdline").read_text().split("\0")
    return words[0], words[words.index("-cp") + 1]


async def background(cluster, java, options):
    file = cluster.folder / "background.csv"
    with open(file, "w") as out:
        writer = await asyncio.create_subprocess_exec(*java, "background", *map(str, (options.seed, options.rate, options.seconds, BACKGROUND_PAIRS, BACKGROUND_ACCOUNTS)), stdout=out)
        await writer.wait()
    status, out, err = await cluster.tool("send", "--file", file, "--json", "--connections", 4, "--timeout", 100, "--dir", cluster.senders_dir or cluster.dir,
                                          seconds=options.seconds + 240, directory=False)
    file.unlink()
    cluster.record("send", "background", status=status, out=out[-900:], err=err[-900:])


async def table(cluster, command, keep):
    status, out, err = await cluster.tool(command, seconds=100)
    return dict(status=status, err=err[-400:], rows=[row for row in csv.DictReader(io.StringIO(out)) if keep(row)], out=out)


async def final_state(world, label):
    cluster = world.cluster
    balances, orders, operations, audit, trades = await asyncio.gather(
        table(cluster, "balances", lambda r: r["asset"] in ASSETS), table(cluster, "orders", lambda r: r["pair"] in PAIRS),
        table(cluster, "operations", lambda r: True), cluster.tool("audit", seconds=200), cluster.tool("trades", seconds=100))
    sums = {}
    for row in csv.DictReader(io.StringIO(balances["out"])):
        sums[row["asset"]] = sums.get(row["asset"], 0) + units(row["total"])
    counts, holes, rows = {}, 0, []
    lines = trades[1].splitlines()
    for line in lines[1:]:
        pair, number, _ = line.split(",", 2)
        counts[pair] = counts.get(pair, 0) + 1
        holes += counts[pair] != int(number)
        if pair in PAIRS:
            rows.append(dict(zip(lines[0].split(","), line.split(","))))
    for listing in balances, orders, operations:
        del listing["out"]
    world.record("run", label, balances=balances, orders=orders, operations=operations, sums=sums, audit=dict(status=audit[0], text=(audit[1] + audit[2])[-1500:]),
                 trades=dict(status=trades[0], err=trades[2][-400:], rows=rows, counts=counts, holes=holes))


async def pages(world, what, account):
    rows, page = [], {}
    for _ in range(500):
        status, answer = await http(world.cluster.gateways[account % 2]["http"], f"/v1/{what}?{urlencode(dict(account=account, **page))}", world.key)
        if status == 200:
            rows += answer["fills"]
            if "next_page" not in answer:
                return world.record("run", "pages", what=what, account=account, rows=rows)
            page = dict(page=answer["next_page"])
        else:
            await asyncio.sleep(0.2)


async def record_run(folder, options):
    record = Record(folder / "record.jsonl")
    cluster = Cluster(folder, record, options)
    say = lambda text: print(time.strftime("%H:%M:%S"), text, flush=True)
    library = None
    try:
        await cluster.create()
        record("run", "options", options=vars(options), settings=cluster.settings, processes=cluster.processes)
        world = World(cluster, options.seed)
        world.spawn(cluster.supervise())
        if names := await cluster.settle(90):
            raise RuntimeError(f"the new cluster did not become live: {names}")
        jdk, jars = java_command(cluster)
        money = [*opening(), *((1000 + n, asset, 10 ** 8) for n in range(BACKGROUND_ACCOUNTS) for asset in "GU")]
        (folder / "opening.csv").write_text("account,asset,amount\n" + "".join("%s,%s,%s\n" % row for row in money))
        other = "// 0.6.0"  # Upgrades are now from 0.7.0.
        (folder / "classes").mkdir()
        (source := folder / "classes/Library.java").write_text("".join(line for line in open(HERE / "Library.java") if not line.rstrip().endswith(other)))
        await asyncio.gather(cluster.must("deposit", "--file", folder / "opening.csv", "--batch", "opening"),
                             asyncio.to_thread(subprocess.run, [jdk + "c", "-cp", jars, "-d", folder / "classes", source], check=True))
        await cluster.must("key", "issue", "firm", "--access", "trade", "--accounts", "1-30000", "--rate", options.key_rate)
        await cluster.must("key", "issue", "bank", "--access", "transfer", "--accounts", "1-16", "--rate", 0)
        for pair, terms in BREAKERS.items():
            await cluster.must("pair", "protect", pair, *(x for two in zip(("--breaker-bps", "--breaker-window-ms", "--breaker-pause-ms"), terms) for x in two))
        if cluster.active and not options.stories:
            await asyncio.gather(*(cluster.must("fees", "class", name, "--maker-bps", rates[0], "--taker-bps", rates[1]) for name, rates in CLASSES.items()))
            await asyncio.gather(cluster.must("account", "set", f"{min(FIRM)}-{max(FIRM)}", "--firm", "acme"), *(cluster.must("account", "set", a, "--fee-class", name) for a, name in CLASSED.items()))
        world.key, world.bank = cluster.key("firm"), cluster.key("bank")
        java = ["setpriv", "--pdeathsig", "KILL", jdk, "-XX:+UseSerialGC", "-Xmx1g", "--enable-native-access=ALL-UNNAMED", "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp", f"{folder / 'classes'}:{jars}", "Library"]
        if options.stories:
            world.java = java
            await Stories(world, Faults(cluster, random.Random(options.seed), None)).run(options.stories)
            (folder / "java.jsonl").touch()
            return record("run", "complete")
        if options.standby:
            await sites.add_standby(cluster)
            world.spawn(cluster.standby.supervise())
        if options.heal:
            world.spawn(sites.follow_healing(cluster))
        gateways = cluster.gateways[:2] + (cluster.standby.gateways[:2] if options.standby else [])
        grace = int(cluster.settings.get("resume_grace_ms", 30_000)) / 1000
        library = await asyncio.create_subprocess_exec(*java, "clients", str(options.seed), folder / "java.jsonl", ",".join(g["client_address"] for g in gateways),
                                                       str(grace * 2), str(options.pace), str(options.crowd), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(folder / "java.err", "w"))
        library.stdin.write(world.key.encode() + b"\n")
        away = (grace * 0.4, grace * 2.6)
        watchers = [Stream(world, f"ws-watch{n}", lead=n == 0) for n in range(2)]
        watchers[0].gateway, watchers[1].gateway = 0, 1
        sessions = [*watchers, Stream(world, "ws-hop", SHARED, SHARED, stay=3), Stream(world, "ws-stay", SHARED + [FROZEN], SHARED + [FROZEN], stay=40),
                    Stream(world, "ws-away", SHARED, SHARED, stay=6, away=away), Spender(world, "ws-spend", [SPENDER], [SPENDER], stay=30),
                    Fix(world, "fix-hop", stay=3), Fix(world, "fix-text", text=True, stay=25), Fix(world, "fix-away", stay=6, away=away),
                    hazards.Inquirer(world, "fix-ask", stay=4), makers.FixMaker(world, "fix-maker", [FIX_MAKER], stay=4), Fix(world, "copy-hop", ACCOUNTS, copy=True, stay=6), Fix(world, "copy-away", SHARED, copy=True, stay=6, away=away)]
        sessions += hazards.lodgers(world) if options.side_gateway else []
        feed = Feed(world, "ledger", "post-trade")
        feed.key = world.bank
        lasting = [world.spawn(s.run()) for s in [*sessions, Feed(world, "market0", "market"), Feed(world, "market1", "market"), feed, records.OrderFeed(world, "order-feed", key=world.bank)]]
        await asyncio.wait_for(asyncio.gather(library.stdout.readline(), *(s.started.wait() for s in sessions)), 120)
        load = world.spawn(background(cluster, java, options)) if options.rate else None
        # `send` checks its whole file first.
        while load and not load.done() and not (await http(cluster.gateways[0]["http"], "/v1/depth?pair=G0-U&limit=1", world.key))[1].get("seq"):
            await asyncio.sleep(0.5)

        say("trading")
        world.trading = True
        library.stdin.write(b"trade\n")
        record("run", "trading")
        passing = [Http(world, "http0"), Http(world, "http1", SHARED + [FROZEN]), Asker(world, "asker0"), Asker(world, "asker1"), Reconciler(world, "reconcile"),
                   Bank(world, "bank0", key=world.bank), Bank(world, "bank1", key=world.bank), StreamTimer(world, "ws-timer", [WS_TIMER], [WS_TIMER]),
                   FixTimer(world, "fix-timer", [FIX_TIMER]), Renewer(world, "renewer", [RENEWER]), Operator(world, "operator"), Revoker(world, "revoker"), *hazards.clients(world),
                   *makers.clients(world), *records.clients(world)]
        passing = {world.spawn(c.run()): c for c in passing}
        faults = Faults(cluster, random.Random(options.seed), Probes(world))
        end = time.monotonic() + options.seconds
        await asyncio.sleep(3)
        await faults.run(end)
        await asyncio.sleep(max(0, end - time.monotonic()))

        say("faults are over")
        await faults.heal()
        record("run", "healed")
        if faults.procedure:
            await asyncio.wait([faults.procedure], timeout=90)
        stuck = await cluster.settle(90)
        record("run", "settled", stuck=stuck, status=(await cluster.tool("status"))[1] if stuck else None)
        await asyncio.sleep(2)
        world.trading = False
        library.stdin.write(b"stop\n")
        _, late = await asyncio.wait([t for t, c in passing.items() if not isinstance(c, (StreamTimer, FixTimer))], timeout=20 if stuck else 70)
        record("run", "stopped", late=[passing[t].name for t in late])
        if load:
            await asyncio.wait([load], timeout=5 if stuck else 150)
        say("ending")
        await end_clients(world, library, lasting, sessions)
        for task in passing:
            task.cancel()
        if options.heal:
            sites.end_healing(cluster)
        await asyncio.gather(final_state(world, "final"), *(pages(world, what, a) for what in ("history", "fills") for a in SHARED[:3]), records.at_end(world), payouts.at_end(world))
        record("run", "secrets", found=await asyncio.to_thread(ordeals.leaks, cluster, cluster.printed))
        record("run", "complete")
        if options.restore and faults.backed_up and not stuck:
            say("restoring")
            for task in lasting:
                task.cancel()
            await restoring.stage(world, sessions, feed, java, final_state)
    finally:
        if library and library.returncode is None:
            library.kill()
        cluster.close()
        record.file.flush()


async def end_clients(world, library, lasting, sessions):
    """First every sender resends and drains. Only then do all followers sync for the last time."""
    world.draining = True
    library.stdin.write(b"drain\n")
    deadline = time.monotonic() + 40
    await asyncio.wait([asyncio.create_task(library.stdout.readline())], timeout=40)
    while time.monotonic() < deadline and not all(s.drained for s in sessions):
        await asyncio.sleep(0.1)
    await asyncio.sleep(6)  # By then every timer and expiry is due.
    world.ending = True
    world.record("run", "ending")
    library.stdin.write(b"end\n")
    await asyncio.wait([*lasting, asyncio.create_task(library.wait())], timeout=45)
