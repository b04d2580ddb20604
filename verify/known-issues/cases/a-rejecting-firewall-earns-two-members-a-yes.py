#!/usr/bin/python3
"""funds-1 gets a yes from `ready-to-stop`. A firewall on funds-2's host then rejects the operator's machine alone, so funds-2 still counts.
It must get no yes. With `control` the firewall drops the packets instead."""
import sys

sys.dont_write_bytecode = True
from money import move
from net import OPERATOR, main, shell, spread
from rig import need, say, wait


def stage(scratch, control):
    k, hosts = spread(scratch, {"funds-2": "13/c"})
    rest, far = hosts.values()
    need(lambda: move(k, "deposits", "first", 5), 20, "a deposit")
    k.must("ready-to-stop", "funds-1")
    say("funds-1: yes")
    shell(*far.inside, "nft", "-f", "-", text="table ip wall {\nchain i { type filter hook input priority 0; "
          f"ip saddr {OPERATOR} {'drop' if control else 'reject'}; }}\n}}\n")
    asked = k.run("ready-to-stop", "funds-2", "--timeout", "3")
    say("funds-2:", asked.returncode, asked.stdout, asked.stderr)
    if asked.returncode:
        return False, "only one member got a yes"
    rest.stop("funds-1")
    need(lambda: move(k, "deposits", "second", 5), 10, "a deposit that funds-2 must have counted for")
    far.stop("funds-2")
    return True, f"both members got a yes; once stopped, a deposit is confirmed: {wait(lambda: move(k, 'deposits', 'third', 5), 3)}"


main(stage, 120)
