#!/usr/bin/python3
"""A healthy standby's console gets only `not_ready`, which its page words as "Trading has stopped". The control asks the live site."""
from console import console_state
from twosites import *

with scratch() as folder:
    Site(folder / "west", 1).follow(Site(folder / "east", 0).create())
    code, answer = console_state(folder / ("east" if CONTROL else "west"))
    verdict(int(code != 200 and "standby" not in str(answer)), f"the console gets {code} {answer.get('error', '')}")
