#!/usr/bin/python3
from twosites import *
with scratch(400) as folder:
    east = Site(folder / "east", 0).create("--partitions", 2).fund(4)
    west = Site(folder / "west", 2).follow(east)
    east.run("key issue", "leaked", "--access", "trade", "--accounts", "all")
    key = east.key("leaked")
    if not CONTROL: east.kill("funds-0", "funds-1")
    time.sleep(2)
    for words in (("key revoke", "leaked"), ("account freeze", 1)):
        d = east.run(*words, check=False); say(words, d.returncode, d.said)
    east.kill()
    d = west.run("standby promote", "--force", check=False); say(d.returncode, d.said)
    say(west.run("key list").stdout, west.run("account frozen").stdout)
    say(west.run("venue open", check=False).said)
    time.sleep(2)
    say(west.order(3, "buy", 100, 1, key=key), west.order(1, "buy", 100, 1), west.order(3, "buy", 100, 1))
    say(west.run("operations").stdout)
