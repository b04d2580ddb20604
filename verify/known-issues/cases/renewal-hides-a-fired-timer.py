#!/usr/bin/env python3
"""docs/controls.md: the call "returns whether the timer was running, so `false` on a renewal means that it has fired".

A timer has fired, and has cancelled the account's order. The client sends one renewal. The funds leader logs it, and is killed before it
can answer. The gateway sends the call again, to the next leader, which finds the timer that the first copy started. The client is told
`was_running: true`, so it takes its orders to be on the book. With `stop`, one call that stops a running timer is told that it had fired.
The members are paused for a moment, only to make the kill fall between the logging and the answer. `control` leaves the kill out.
"""
import sys, time
from concurrent.futures import ThreadPoolExecutor

from testbed import NotStaged, main, order


def stage(cluster):
    cluster.start("--set", "failure_timeout_ms=500")
    cluster.deposit([(1, "EUR", 1000)], "opening")
    stopping = "stop" in sys.argv
    timer = lambda ms: cluster.call("POST", "cancel-after", dict(account=1, timeout_ms=ms))
    for _ in range(20):  # Each of the gateway's threads opens its session.
        cluster.decided("GET", "balances", dict(account=1))
    cluster.decided("POST", "orders", order(1, 1))
    timer(60_000 if stopping else 300)
    time.sleep(2)
    state = cluster.decided("GET", "status", dict(account=1, client_order_id=1))[1]
    print("the order:", state)
    if state.get("state") != ("open" if stopping else "done"):
        raise NotStaged("the timer did not do what it should")

    members = [p for p in cluster.processes() if p["role"] == "funds"]
    leader, followers = next(p["name"] for p in members if p["leader"]), [p["name"] for p in members if not p["leader"]]
    cluster.pause(*followers)
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(timer, 0 if stopping else 60_000)
        time.sleep(0.15)
        cluster.pause(leader)
        cluster.resume(*followers)
        time.sleep(0.15)
        cluster.resume(leader) if "control" in sys.argv else cluster.kill(leader)
        status, answer = asked.result()
    if status != 200:
        raise NotStaged(f"the call got {status} {answer}")
    return answer["was_running"] != stopping, f"expected was_running {stopping} for a timer that {'was running' if stopping else 'had fired'}; got {status} {answer}"


main(stage, 120)
