#!/usr/bin/python3
"""A stolen cluster secret must be replaceable. `secret retire` refuses while there is a standby. The control has none."""
from twosites import *

with scratch() as folder:
    east = Site(folder / "east", 0).create()
    if not CONTROL:
        Site(folder / "west", 1).follow(east)
    east.run("secret add")
    time.sleep(5)
    retired = east.run("secret retire", check=False)
    verdict(int(retired.returncode != 0), f"retire says: {retired.said[-200:]}")
