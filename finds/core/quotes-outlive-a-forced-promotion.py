#!/usr/bin/python3
"""standby.md: after a forced promotion the quotes have been cancelled, so that no maker's old prices trade unwatched.

Account 1, in partition 1, quotes. The live site is lost. While `promote --force` waits for the lease, two of the standby's members of partition 1 are killed.
The command times out, though partition 0 has taken the venue over. The operator opens the venue for the healthy accounts, which takes effect and waits, and starts the members.
Both commands are then run again, and succeed. The quote must be gone. The control starts the members before it opens the venue.
"""
from twosites import *

with scratch() as folder:
    east = Site(folder / "east", 0).create("--partitions", 2).fund()
    west = Site(folder / "west", 2).follow(east)
    if east.http("quotes", dict(account=1, client_order_id=5000, pair="BTC-USD", asks=[["100", "1"]]))[0] != 200:
        unstaged("the quote was not accepted")
    east.transfer("deposit", "behind-the-quote", [(1, "USD", 1)])
    members = west.pids("funds-3", "funds-4")
    east.kill()
    promotion = subprocess.Popen([KESTREL, "standby", "promote", "--force", "--timeout", "16", "--dir", west.dir], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if not any("the witness now names" in line for line in promotion.stdout):
        unstaged("the promotion did not begin")
    for pid in members:
        os.kill(pid, signal.SIGKILL)
    say(promotion.communicate()[0].strip().splitlines()[-1])
    until("partition 0 to take over", lambda: west.http("depth?pair=BTC-USD")[1].get("history"))
    if CONTROL:
        west.run("up")
    say("venue open:", west.run("venue open", check=False, limit=10).said)
    until("the venue to open", lambda: west.http("depth?pair=BTC-USD")[1].get("state") == "open", 10)
    west.run("up")
    say(west.run("standby promote", "--force", check=False).said)
    west.run("venue open")
    time.sleep(3)
    say("account 1 has", west.http("orders?account=1")[1]["orders"])
    until("a bid to be accepted", lambda: west.order(2, "buy", 100, 1)[0] == 200)
    if trades := west.table("trades"):
        verdict(1, f"the old site's quote traded in the new history, with every process live: maker {trades[0]['maker_account']} at {trades[0]['price']}")
    verdict(0, "the quote was cancelled")
