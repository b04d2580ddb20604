#!/usr/bin/python3
"""surge.py DOOR CONNECTIONS [CLIENTS_LAUNCHER], from the root of a checkout. Prints one line.

The funds members interpret their state machine, so that the leader is the limit and a small load exceeds it. The capacity is the best
rate over 2.5 s of a short burst. Then three times that is offered for 30 s, beside another key that cancels every 2 s.
"""
import os, subprocess, sys, time, tomllib
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, "verify/known-issues/support")
from loaded_site import CHILDREN, Site, main, need, say, start
import json

door, connections = sys.argv[1], int(sys.argv[2])
launcher = sys.argv[3] if len(sys.argv) > 3 else "./kestrel"
MEMBERS, GATEWAYS = ["funds-0", "funds-1", "funds-2"], ["gateway-0", "gateway-1"]
VERBOSE = "VERBOSE" in os.environ


def stage(scratch, _):
    k = Site(scratch)
    k.create("--matching", 2, shards=2, failure_timeout_ms=3000, slow_margin_ms=2000)
    for name in MEMBERS:
        k.add_options(name, "-XX:ActiveProcessorCount=" + os.environ.get("CORES", "6"))
        k.slow_down(name, *os.environ.get("SLOW", "kestrel.funds").split(","))
    k.up(but=["spare-0"])
    (scratch / "money.csv").write_text("account,asset,amount\n900001,USD,1000000\n")
    k.must("deposit", "--file", scratch / "money.csv", "--batch", "desk")
    k.must("key", "issue", "quiet", "--access", "trade", "--accounts", 900001)

    def counts():
        return time.monotonic(), k.total("service_requests_total", ["matching-0"]), k.total("gateway_requests_total", GATEWAYS)

    def rates(seconds):
        first = last = counts()
        while last[0] - first[0] < seconds - 0.5:
            time.sleep(min(5, seconds - (last[0] - first[0])))
            before, last = last, counts()
            if VERBOSE and seconds > 1:
                say([int((last[i] - before[i]) / (last[0] - before[0])) for i in (1, 2)], k.total("gateway_connections", GATEWAYS), k.refused(), int(os.getloadavg()[0]))
        return [int((last[i] - first[i]) / (last[0] - first[0])) for i in (1, 2)]

    def offer(rate, seconds, *more):
        out = open(scratch / "bench.out", "w")
        return start([launcher, "bench", "--dir", k.path, "--json", "--accounts", 20000, "--rate", rate, "--seconds", seconds, "--threads", 2,
                      "--connections", connections, "--door", door, "--workload", os.environ.get("WORKLOAD", "default"), "--check-later", *more], stdout=out, stderr=out)

    def await_traffic(load, at_least):
        base = counts()[1]
        need(lambda: load.poll() is not None or counts()[1] > base + at_least, 90, "traffic", 0.2)

    capacity = int(os.environ.get("CAPACITY", 0))
    if not capacity:
        load = offer(int(os.environ.get("BURST", 100000)), 2, "--warmup", 6, "--ramp")
        await_traffic(load, 30000)
        samples = [counts()]
        while len(samples) < 6 or (samples[-1][1] > samples[-2][1] + 100 and len(samples) < 40):
            time.sleep(0.5)
            samples.append(counts())
        capacity = max(int((last[1] - first[1]) / (last[0] - first[0])) for first, last in zip(samples, samples[5:]))
        load.kill()
        load.wait()
    load = offer(3 * capacity, 30, "--warmup", 4, "--ramp")
    need(lambda: load.poll() is not None or rates(1)[1] > 1.2 * capacity or rates(1)[0] > 0.7 * capacity, 90, "the surge", 0)
    library = subprocess.run(["./kestrel", "lib"], capture_output=True, text=True).stdout.strip()
    secret = tomllib.loads((next(k.path.rglob("quiet.toml"))).read_text())["secret"]
    desk = subprocess.Popen([os.readlink(f"/proc/{k.nodes['gateway-0'].pid}/exe"), "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                             "--enable-native-access=ALL-UNNAMED", "-XX:+UseSerialGC", "-Xmx1g", "-cp", f"{library}/*", Path(__file__).parent / "Canceller.java",
                             ",".join(k.specs()[name]["client_address"] for name in GATEWAYS), "BTC-USD", "quiet:900001:0"],
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env={**os.environ, "SECRET_quiet": secret})
    CHILDREN.append(desk)
    print(file=desk.stdin, flush=True)
    surge = rates(int(os.environ.get("SURGE", 30)))
    after = rates(int(os.environ.get("AFTER", 20)))
    print(file=desk.stdin, flush=True)
    waits = [json.loads(line) for line in desk.stdout if line.startswith("{")][-1].get("cancel_ms", [-1])
    waits = sorted(wait if wait >= 0 else 99999 for wait in waits)
    if VERBOSE:
        [print(name, "\n".join(k.notes(name).splitlines()[-70:])) for name in MEMBERS + GATEWAYS]
    dropped = sum(k.notes(name).count("dropped") for name in GATEWAYS)
    elections = max(k.total("funds_elections_total", [name]) for name in MEMBERS)
    ended = "" if load.poll() is None else f" ended {(scratch / 'bench.out').read_text()[-(1500 if VERBOSE else 120):]!r}"
    return False, (f"{door} {connections}{' old' if len(sys.argv) > 3 else ''}: capacity {capacity} surge {surge[0]} (fwd {surge[1]}) after {after[0]} (fwd {after[1]}) dropped {dropped} "
                   f"cancel {waits[len(waits) // 2]}/{waits[-1]} ms elections {elections} refused {k.refused()}{ended}")


def traced(*words):
    try:
        return stage(*words)
    except Exception:
        import traceback; traceback.print_exc(); raise


main(traced, 220)
