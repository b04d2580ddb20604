#!/usr/bin/python3
"""An image of funds-1's disk is taken while funds-0 is out. funds-0 returns, and is later out again. funds-2 takes a snapshot, loses power
and is replaced. All three count, and a deposit is confirmed. Then the old funds-2 boots, and funds-1 starts from the image and reaches
only that machine. That is one bad disk, so those two must confirm nothing.

With `control`, the old funds-2 is only cut off, and does not restart.
"""
import shutil
import sys
import time

sys.dont_write_bytecode = True
from money import move, show, total
from net import Host, main, spread
from rig import NotStaged, need, say, wait


def stage(scratch, control):
    k, hosts = spread(scratch, {"funds-0": "11/a", "funds-1": "12/b", "funds-2": "13/c", "gateway-1": "13/c",
                                "matching-1": "13/c", "settlement-1": "13/c"}, snapshot_interval_ms=2000)
    rest, third, member, old = hosts.values()
    new = Host(scratch, 14)
    k.fund(2, 1000)

    def mark_out(times):
        third.kill("funds-0")
        need(lambda: (member.notes("funds-1") + old.notes("funds-2")).count("funds-0 is marked out") >= times, 30, "funds-0 to be marked out")
        time.sleep(1)

    mark_out(1)
    member.pause("funds-1")
    shutil.copytree(member.path / "data" / "funds-1", scratch / "image")
    member.resume("funds-1")
    third.node("funds-0")
    need(lambda: "funds-0 has caught up" in member.notes("funds-1") + old.notes("funds-2"), 30, "funds-0 to count again")
    time.sleep(2)
    mark_out(2)
    need(lambda: move(k, "deposits", "other", 1, account=3), 10, "a change for a snapshot to hold")
    time.sleep(5)
    if not control:
        old.kill("funds-2")
    old.cut(rest, third, member, new, "10.77.0.1")
    third.node("funds-0")
    need(lambda: "cannot rejoin yet" in third.notes("funds-0") or third.notes("funds-0").count("recovered in") > 1, 30, "funds-0 to start")
    time.sleep(2)
    k.must("process", "replace", "funds-2", "--host", f"{new.address}/d")
    k.must("pack", new.address, "--to", new.path)
    new.node("funds-2")
    need(lambda: move(k, "deposits", "early", 777), 30, "a deposit after the replacement")
    need(lambda: third.is_well("funds-0") and new.is_well("funds-2") and member.is_well("funds-1"), 30, "all three to be ready")
    time.sleep(2)
    say("funds-2 is replaced, all three count, and a deposit of 777 is confirmed: the balance is", total(k))

    member.kill("funds-1")
    shutil.rmtree(member.path / "data" / "funds-1")
    shutil.copytree(scratch / "image", member.path / "data" / "funds-1")
    for host in member, old:
        host.cut(rest, third, new)
    if not control:
        old.node("funds-2")
    member.node("funds-1")
    split = wait(lambda: move(k, "deposits", "second", 55, "gateway-1"), 12)
    if not wait(lambda: move(k, "deposits", "third", 3), 10):
        raise NotStaged("the side of the new funds-2 does not confirm")
    if split:
        sides = [wait(lambda: total(k, gateway), 4) for gateway in ("gateway-0", "gateway-1")]
        paid = [wait(lambda: move(k, "withdrawals", f"all-{gateway}", 1000, gateway, 2), 4) for gateway in ("gateway-0", "gateway-1")]
    member.mend(), old.mend()
    wait(lambda: not old.pid("funds-2"), 10)
    time.sleep(3)
    final = wait(lambda: total(k), 5)
    show((third, "funds-0"), (member, "funds-1"), (old, "funds-2"), (new, "funds-2"))
    if split:
        return True, (f"the replaced machine's side confirmed a deposit of 55: the gateways' balances were {sides}, and account 2's only 1000 was "
                      f"paid out {sum(paid)} times. 1835 is confirmed, and at the end the balance is {final or 'not served'}")
    if not final:
        raise NotStaged("no balance could be read")
    return final not in ("1777", "1832", "1780", "1835"), f"the replaced machine's side confirmed nothing, and the balance is {final}"


main(stage, 330)
