#!/usr/bin/python3
"""Each host has an archive of its own. One funds member is replaced onto a fourth host, and the venue is later stopped. Two heirs are restored,
each from two hosts' archives, as the manual says. All folders stay in reach. The second must end the first, or stay halted. The replaced
member's folder still counts as watched, so the two sign in no common archive, and both pay out the same money.
In the control no member is replaced.
"""
from archived_venue import Hosts, init_on_hosts
from heirs import *

with scratch() as folder:
    venue = init_on_hosts(folder / "old", "--matching", 2, backup_interval_ms=3000, failure_timeout_ms=1500)
    old = Site(venue.dir, 0)
    with Hosts(venue) as hosts:
        old.fund().trade(50)
        twins = hosts.backed_up()
        third, = set(hosts.archives) - set(twins)
        fourth = third
        if not CONTROL:
            member = next(name for name, home in hosts.homes.items() if name.startswith("funds") and home == twins[0].parent)
            hosts.running[member].kill(), hosts.running[member].wait()
            time.sleep(4)
            say(old.run("process replace", member, "--host", "127.0.0.4").said)
            # A loopback address is this machine's, so the command has started the member in the operator's folder, which has its own archive.
            fourth = old.dir / "archive"
            until("the new member's mark", lambda: list(fourth.glob(f"watched/*-{member}")))
            old.trade(50), hosts.backed_up()
    old.kill()
    say({a.parent.name: [m.name[-7:] for m in a.glob("watched/*")] for a in [*hosts.archives, fourth]})
    one, two = Site(folder / "one", 1), Site(folder / "two", 2)
    say(one.restore(twins[0], "--archive", twins[0], "--archive", third).said)
    one.run("up"), one.run("venue open")
    say(two.restore(twins[1], "--archive", twins[1], "--archive", fourth).said)
    open_beside(two, one)
