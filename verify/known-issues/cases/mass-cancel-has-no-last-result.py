#!/usr/bin/python3
"""Of a request's events, "the first has `firstResult` set, and the last `lastResult`" (docs/client.md).

A Java client sends a mass cancel. With `control` it sends a single cancel.
"""
import os
import re
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from testbed import NotStaged, main

ACTION = "cancel" if "control" in sys.argv else "mass cancel"


def stage(cluster):
    cluster.start("--set", "failure_timeout_ms=400")
    cluster.deposit([(1, "EUR", 1000)], "first")
    address = re.findall(r'client\w* = "([^"]+)"', (cluster.folder / "cluster.toml").read_text())[0]
    jdk, jars = (subprocess.run(["./kestrel", word], capture_output=True, text=True).stdout.strip() for word in ("jdk", "lib"))
    first, last = subprocess.run(
        [f"{jdk}/bin/java", "--enable-native-access=ALL-UNNAMED", "-cp", f"{jars}/*", Path(__file__).resolve().parents[1] / "support" / "LastResult.java", address, ACTION],
        env={**os.environ, **dict(zip(("KESTREL_KEY", "KESTREL_SECRET"), cluster.key()))}, stdout=subprocess.PIPE, text=True, timeout=60).stdout.split()
    if first != "1":
        raise NotStaged("the request had no result")
    return last != "1", f"of the {ACTION}'s reports, {first} had firstResult and {last} lastResult"


main(stage, 120)
