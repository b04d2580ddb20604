#!/usr/bin/python3
"""Two funds members die. Some seconds later the console must still show which processes are live. The control kills one."""
from console import console_state
from desk import *


def scenario(venue):
    venue.create("--gateways", 1, link_timeout_ms=3000)
    venue.signal(signal.SIGKILL, *["funds-1", "funds-2"][CONTROL:])
    time.sleep(15)
    code, state = console_state(venue.dir)
    if code != 200:
        return False, f"the console gets {code} {state['error']}, so it shows no process"
    live = [process["name"] for process in state["processes"] if process["state"] == "live"]
    return "spare-0" in live and "funds-2" not in live, f"the console shows as live: {live}"


conclude(scenario)
