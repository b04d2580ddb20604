#!/usr/bin/env python3
"""docs/http.md: the wait for the venue is at most 10 s, and then comes a 504. docs/faults.md: with funds away, gateways say `not_ready`.

A gateway that starts while no funds member runs takes connections, and answers none: a request waits for as long as funds is away.
`control` does not restart the gateway, which then says 503 at once. All settings are the defaults.
"""
import subprocess, sys, time

from testbed import NotStaged, connect, main, order

WAIT = 30


def stage(cluster):
    cluster.start()
    cluster.kill("funds-0", "funds-1", "funds-2", *([] if "control" in sys.argv else ["gateway-0"]))
    time.sleep(3)
    if "control" not in sys.argv:
        subprocess.Popen(["./kestrel", "node", "--dir", cluster.folder, "gateway-0"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for _ in range(100):
        try:
            connect(cluster.http[0]).close()
            break
        except OSError:
            time.sleep(0.2)
    began = time.monotonic()
    status, answer = cluster.call("POST", "orders", order(1, 1), timeout=WAIT)
    waited = time.monotonic() - began
    if not status and waited < WAIT:
        raise NotStaged("the gateway took no connection")
    return not status, f"expected 503 or 504 within about 10 s; got {status or 'no answer'} {answer.get('error', '')} after {waited:.0f} s"


main(stage, 120)
