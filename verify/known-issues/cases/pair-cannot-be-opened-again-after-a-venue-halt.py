#!/usr/bin/python3
"""While the standby is away, operators' actions take effect, but their calls time out. `venue halt` is answered, and so leaves no pending file.
The venue is halted, one pair is opened, and the venue is halted again. `pair state open` is then run three times, and the pair must take orders.
Each command is killed after 5 s, or with `patient` left to time out. With `control` the standby stays."""
from twosites import *

OPEN = "pair state BTC-USD open"

with scratch(600) as folder:
    east = Site(folder / "east", 0).create()
    east.fund()
    west = Site(folder / "west", 1).follow(east)
    if not CONTROL:
        west.kill()

    def operate(command):
        done = east.run(command, check=False, limit=100 if "patient" in sys.argv else 5)
        now = next(row["state"] for row in east.table("pair list") if row["pair"] == "BTC-USD")
        say(f"{command}: exit {done.returncode}, {done.said}; the pair is {now}")
        return now

    if [operate(each) for each in ("venue halt", OPEN, "venue halt")] != ["halted", "open", "halted"]:
        unstaged("the first three commands did not take effect")
    states = [operate(OPEN) for _ in range(3)]
    code, answer = east.order(1, "buy", 100, 1)
    verdict(int(code != 200), f"after three more runs of `{OPEN}` the pair was {states}, and an order got {code} {answer.get('error', answer.get('event'))}")
