#!/usr/bin/python3
"""9,000 clients, half of them WebSockets, send 4,000 requests a second, which funds carries with room to spare. All three members
are paused for 30 s, and then nothing more goes wrong. The members' JVM options keep Kestrel's code from being compiled, so that so
small a load is about half of what they can take. There is no TLS, and all is on one host, so no leader hands over for its load.

Promise: after pauses the venue trades again (the brief), and offered more than it can take, senders only wait (docs/funds.md).
Right: once funds is back, the backlog keeps shrinking.
`control` pauses the members for 1 s.
"""
import signal
import time

from loaded_site import NotStaged, Site, main, need, say

CLIENTS, RATE, PAUSE, WATCH = 9000, 4000, 30, 70
MEMBERS = ["funds-0", "funds-1", "funds-2"]
GATEWAYS = ["gateway-0", "gateway-1"]


def stage(scratch, control):
    k = Site(scratch)
    k.create("--matching", 2, failure_timeout_ms=3000)
    for name in MEMBERS:
        k.add_options(name, "-XX:ActiveProcessorCount=4")
        k.slow_down(name, "kestrel")
    k.up(but=["spare-0"])
    load = k.bench("--accounts", 2 * CLIENTS, "--rate", RATE, "--seconds", 200, "--warmup", 6, "--ramp", "--threads", 2,
                   "--connections", CLIENTS, "--door", "mixed", "--check-later")
    counts = lambda: (time.monotonic(), k.total("service_requests_total", ["matching-0"]), k.total("gateway_requests_total", GATEWAYS))
    need(lambda: load.poll() is not None or counts()[1] > 6 * RATE, 150, "the traffic to begin", 1)
    first = counts()
    time.sleep(12)
    calm = counts()
    rate = (calm[1] - first[1]) / (calm[0] - first[0])
    say(f"in calm {rate:.0f} requests are matched a second")
    if rate < 0.9 * RATE:
        raise NotStaged("this host does not carry the rate in calm")
    k.signal(signal.SIGSTOP, *MEMBERS)
    time.sleep(1 if control else PAUSE)
    k.signal(signal.SIGCONT, *MEMBERS)
    back = last = counts()
    waiting = lambda now: int(RATE * (now[0] - calm[0]) - (now[1] - calm[1]))
    say(f"funds is back, and about {waiting(back)} requests wait")
    least = waiting(back)
    while last[0] - back[0] < WATCH:
        time.sleep(5)
        if load.poll() is not None:
            raise NotStaged(f"the traffic ended: {k.report()}")
        now = counts()
        say(f"matched {(now[1] - last[1]) / (now[0] - last[0]):.0f} a second, forwarded {(now[2] - last[2]) / (now[0] - last[0]):.0f}, waiting {waiting(now)}")
        last, least = now, min(least, waiting(now))
        if waiting(now) < 2 * RATE:
            return False, f"right: the backlog was gone {now[0] - back[0]:.0f} s after funds was back"
    if waiting(last) < min(waiting(back) / 2, least + 2 * RATE):
        return False, f"right: the backlog has fallen from {waiting(back)} to {waiting(last)}"
    copies = (last[2] - back[2]) / max(1, last[1] - back[1])
    return True, (f"WRONG: {WATCH} s after funds was back {waiting(last)} requests wait, where {waiting(back)} did then; "
                  f"{copies:.0f} were forwarded for each that was matched")


main(stage, 295)
