#!/usr/bin/python3
"""funds-0 is lost and marked out, and funds-2's wall clock is steadily 0.9 s fast. The two that are left restart.
No trade may be dated after its answer, and no order be `stale` early.
"""
import csv
import io
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from rig import ENV, Folder, main, need

CLOCK = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) {
        long nanos = time->tv_nsec + %dL;
        time->tv_sec += nanos / 1000000000L;
        time->tv_nsec = nanos %% 1000000000L;
    }
    return result;
}
""" % 900_000_000


def stage(scratch, control):
    subprocess.run(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", scratch / "clock.so", "-ldl"], input=CLOCK, text=True, check=True)
    k = Folder(scratch)

    def start_fast():
        ENV["LD_PRELOAD"] = str(scratch / "clock.so")
        k.node("funds-2")
        del ENV["LD_PRELOAD"]

    def fast_one_leads():
        if k.leader() != "funds-2":
            k.run("hand-over", timeout=40)
        return k.leader() == "funds-2"

    k.create()
    k.fund(2)
    k.stop("funds-2")
    start_fast()
    need(lambda: not k.unwell(), 30, "funds-2 to return")
    k.kill("funds-0")
    need(lambda: "funds-0 is marked out" in k.notes("funds-1") + k.notes("funds-2"), 30, "funds-0 to be marked out")
    need(lambda: k.trades(price=1), 10, "trading")
    time.sleep(2)
    k.kill("funds-1", "funds-2")
    k.node("funds-1")
    start_fast()
    need(lambda: k.trades(price=1), 25, "trading")
    time.sleep(1)
    need(fast_one_leads, 30, "funds-2 to lead")
    need(lambda: k.trades(price=1), 15, "trading")
    time.sleep(5)
    need(lambda: k.trades(account=1, side="buy") and k.trades(account=2, side="sell"), 0, "a trade")
    answered = time.time()
    until = answered + 0.7
    _, answer = k.call("POST", "orders", {"account": 1, "client_order_id": 2 * 10 ** 12, "pair": "GOLD-EUR", "side": "buy", "price": "1",
                                          "quantity": "1", "valid_until": int(until * 1e6)})
    stale = "stale" in str(answer) and time.time() < until
    ahead = int(next(csv.DictReader(io.StringIO(k.must("trades"))))["time_us"]) / 1e6 - answered
    return stale or ahead > 0.2, f"the trade is dated {ahead:.2f} s after its answer; an order that was valid for 0.7 s more got {answer}"


main(stage, 150)
