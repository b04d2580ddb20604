#!/usr/bin/python3
"""A split of partition 0, which has had a few leaders, is aborted, and its copy stays on a new member's machine. Partition 1 is split
instead, on other machines. One of those is lost, and `process replace` names the machine of the first try, whose copy has lost its snapshots.
The new partition must get its third member back, with every confirmed deposit.

With `control`, the copy keeps its snapshots. With `short`, partition 0 has the shorter log.
"""
import shutil
import sys
import time

sys.dont_write_bytecode = True
from money import move, show, total
from net import NET, Host, main, spread
from rig import need, say, wait

NEW = ["funds-6", "funds-7", "funds-8"]


def begin_split(k, donor, hosts):
    command = k.begin("partition", "add", "--split", donor, "--hosts", ",".join(host.address for host in hosts))
    need(lambda: NEW[0] in k.specs(), 30, "the new members to be in the cluster file")
    for host, name in zip(hosts, NEW):
        k.must("pack", host.address, "--to", host.path)
        host.node(name)
    return command


def stage(scratch, control):
    k, hosts = spread(scratch, {}, "--partitions", 2)
    accounts = range(1, 9)
    for account in accounts:
        need(lambda: move(k, "deposits", f"first-{account}", 100, account=account), 20, "a deposit")
    for number in range(0 if "short" in sys.argv else 300):
        move(k, "deposits", f"more-{number}", 1, account=10)
    for _ in range(6):
        hosts[2].must("hand-over", "--partition", 0)
    first, second = [Host(scratch, n) for n in (3, 4, 5)], [Host(scratch, n) for n in (6, 7, 8)]

    first[2].cut(hosts[2])
    command = begin_split(k, 0, first)
    need(lambda: any((first[0].path / "data" / NEW[0]).glob("log/*/*")) and first[0].is_well(NEW[0]), 40, "the copy")
    time.sleep(2)
    command.kill()
    k.must("partition", "add", "--abort")
    for host, name in zip(first, NEW):
        host.stop(name)
    say("aborted")

    need(lambda: begin_split(k, 1, second).wait(60) == 0, 0, "the second split")
    for account in accounts:
        need(lambda: move(k, "deposits", f"second-{account}", 50, account=account), 20, "a deposit")
    say("split, with", [total(k, account=account) for account in accounts])

    second[0].kill(NEW[0])
    need(lambda: "is marked out" in second[1].notes(NEW[1]) + second[2].notes(NEW[2]), 20, "the lost member to be marked out")
    k.must("process", "replace", NEW[0], "--host", first[0].address)
    shutil.copy(k.path / "cluster.toml", first[0].path)
    if not control:
        shutil.rmtree(first[0].path / "data" / NEW[0] / "snapshots")
    members = list(zip([first[0], *second[1:]], NEW))
    first[0].node(NEW[0])
    time.sleep(10)
    ended = [name for host, name in members if not host.pid(name)]
    for host, name in members:
        if name in ended:
            host.node(name)
    well = wait(lambda: all(host.is_well(name) for host, name in members), 15)
    totals = [total(k, account=account) for account in accounts]
    show(*members)
    for host, name in members:
        print(name, "holds", sorted(path.name for path in (host.path / "data" / name).glob("*/funds-2/*")))
    print(k.run("status").stdout)
    return bool(ended) or not well or any(not found or float(found) != 150 for found in totals), f"ended: {ended}; all ready: {well}; totals, each 150: {totals}"


main(stage, 240)
