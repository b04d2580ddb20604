#!/usr/bin/python3
"""funds-0 is down and marked out, and an image of funds-1's disk is taken. funds-2 is then cut off, funds-0 is started, and funds-2 is
replaced as the runbook says. All three count again, and a deposit is confirmed. Then funds-1 starts from the image, and reaches only the
old funds-2. That is one bad disk, so those two must confirm nothing.

With `control`, funds-1 keeps its disk.
With `earlier`, the image is from an earlier absence of funds-0, which ended before the one in which funds-2 is replaced.
With `power`, there is no second cut: the members lose power, and funds-1 and the old funds-2 are the first to start.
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
                                "matching-1": "13/c", "settlement-1": "13/c"})
    rest, third, member, old = hosts.values()
    new = Host(scratch, 14)
    k.fund(2, 1000)

    def mark_out(times):
        third.kill("funds-0")
        need(lambda: (member.notes("funds-1") + old.notes("funds-2")).count("funds-0 is marked out") >= times, 30, "funds-0 to be marked out")
        time.sleep(1)

    mark_out(1)
    shutil.copytree(member.path / "data" / "funds-1", scratch / "image")
    if "earlier" in sys.argv:
        third.node("funds-0")
        need(lambda: "funds-0 has caught up" in member.notes("funds-1") + old.notes("funds-2"), 30, "funds-0 to count again")
        time.sleep(2)
        mark_out(2)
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
    if not control:
        shutil.rmtree(member.path / "data" / "funds-1")
        shutil.copytree(scratch / "image", member.path / "data" / "funds-1")
    power = "power" in sys.argv
    if power:
        third.kill("funds-0"), new.kill("funds-2"), old.kill("funds-2")
        old.mend()
        old.node("funds-2")
    else:
        for host in member, old:
            host.cut(rest, third, new)
    member.node("funds-1")
    split = wait(lambda: move(k, "deposits", "second", 55, "gateway-1"), 20)
    if not power and not wait(lambda: move(k, "deposits", "third", 3), 10):
        raise NotStaged("the side of the new funds-2 does not confirm")
    if split:
        sides = [wait(lambda: total(k, gateway), 4) for gateway in ("gateway-0", "gateway-1")]
        paid = [wait(lambda: move(k, "withdrawals", f"all-{gateway}", 1000, gateway, 2), 4) for gateway in ("gateway-0", "gateway-1")]
    member.mend(), old.mend()
    if power:
        third.node("funds-0"), new.node("funds-2")
    wait(lambda: not old.pid("funds-2"), 10)
    time.sleep(3)
    final = wait(lambda: total(k), 10)
    show((third, "funds-0"), (member, "funds-1"), (old, "funds-2"), (new, "funds-2"))
    if split:
        return True, (f"the replaced machine's side confirmed a deposit of 55: the gateways' balances were {sides}, and account 2's only 1000 was "
                      f"paid out {sum(paid)} times. {1832 if power else 1835} is confirmed, and at the end the balance is {final or 'not served'}")
    if not final:
        raise NotStaged("no balance could be read")
    return final not in ("1777", "1832", "1780", "1835"), f"the replaced machine's side confirmed nothing, and the balance is {final}"


main(stage, 330)
