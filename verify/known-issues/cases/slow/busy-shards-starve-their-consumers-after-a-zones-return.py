#!/usr/bin/python3
"""A zone is paused for 10 s in every 30, while the rate rises in steps, so that on any host the matching loops come to have no
time to spare though their shards still keep up. The matching processes' JVM options keep Kestrel's code from being compiled, so
that some thousands of requests a second do that.

Promise: while a twin is away "consumers go on from the other twin" (docs/faults.md), and a read waits only for results that are
on their way (docs/funds.md).
Right: while every shard has a twin that is under a second behind, balances can be read.
`control` has the same pauses at a fifth of the rate.
"""
import signal
import time

from loaded_site import NotStaged, Site, main, need, say

TOP_RATE, RAMP = 18000, 120
NAMES = ["funds-0", "funds-1", "funds-2", "matching-0", "matching-1", "matching-2", "settlement-0", "settlement-1", "gateway-0", "gateway-1"]
ZONE = [name for name in NAMES if name.endswith("1")]
OTHERS = ["matching-0", "matching-2"]


def stage(scratch, control):
    k = Site(scratch)
    k.create("--no-tls", shards=40, places={name: f"127.0.0.{i + 2}/z{name[-1]}" for i, name in enumerate(NAMES)},
             failure_timeout_ms=1000, backup_interval_ms=0, replace_twin_ms=600000)
    for name in *OTHERS, "matching-1":
        k.add_options(name, "-XX:ActiveProcessorCount=2")
        k.slow_down(name, "kestrel")
    k.up()
    load = k.bench("--accounts", 5000, "--rate", TOP_RATE // (5 if control else 1), "--seconds", 1, "--warmup", 2 * RAMP, "--ramp", "--check-later")
    need(lambda: k.total("gateway_requests_total", ["gateway-0", "gateway-1"]) > 1000, 120, "the traffic", 1)

    def behind(name):
        now = time.time()
        return now - min([value for key, value in k.metrics(name, 3).items() if key.startswith("service_watermark_seconds")] or [now - 99])

    began, is_away, starved, current, overloaded = time.monotonic(), False, 0, 0, 0
    while (now := time.monotonic()) < began + RAMP + 20 and starved < 20 and overloaded < 20 and load.poll() is None:
        if is_away != ((now - began) % 30 > 20):
            is_away = not is_away
            k.signal(signal.SIGSTOP if is_away else signal.SIGCONT, *ZONE)
            say("the zone is", "paused" if is_away else "back")
        before = max(map(behind, OTHERS))
        is_read = k.call("GET", "balances?account=1", timeout=2.5)[0] == 200
        lag = max(before, *map(behind, OTHERS))
        time.sleep(max(0, now + 2 - time.monotonic()))
        took = time.monotonic() - now
        current += took * (lag < 1)
        starved += took * (lag < 1 and not is_read)
        overloaded = overloaded + took if lag >= 1 else 0
        if not is_read or lag >= 1:
            say(f"the shards are {lag:.1f} s behind, and settlement {behind('settlement-0'):.1f}; a balance read {'works' if is_read else 'fails'}")
    print(*[line for line in (scratch / "bench.out").read_text().splitlines() if "results a second" in line][-8:], sep="\n")
    if starved >= 9:
        return True, f"WRONG: balance reads failed for {starved:.0f} of the {current:.0f} s in which every shard was under a second behind"
    if current < 30:
        raise NotStaged("the shards did not keep up on this host")
    return False, f"right: reads failed for {starved:.0f} of the {current:.0f} s in which every shard was under a second behind"


main(stage, 290)
