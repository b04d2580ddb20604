#!/usr/bin/env python3
"""A Java client that stops gives a replace neither its answer nor UNKNOWN. The replace then takes effect.

It locks more money, and its shard is paused when the key is revoked. With `control` it locks no more. The program is SilentReplace.java.
"""
import sys
import tomllib

from firm_program import start_java, verdict
from testbed import main


def stage(cluster):
    cluster.start()
    cluster.deposit([(1, "EUR", 1000)], "opening")
    cluster.must("key", "issue", "firm", "--access", "trade", "--accounts", "1")
    secret = tomllib.loads((cluster.folder / "credentials/keys/firm.toml").read_text())["secret"]
    twins = [process["name"] for process in cluster.processes() if process["role"] == "matching"]
    program = start_java(cluster, "SilentReplace.java", 50 if "control" in sys.argv else 200, key=("firm", secret))
    program.stdout.readline()
    cluster.pause(*twins)
    print(file=program.stdin, flush=True)
    program.stdout.readline()
    cluster.must("key", "revoke", "firm")
    showed, line = verdict(program)
    cluster.resume(*twins)
    return showed, f"{line}; the order now rests at {cluster.decided('GET', 'orders', {'account': 1})[1]['orders'][0]['price']}"


main(stage, 120)
