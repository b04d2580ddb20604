#!/usr/bin/python3
"""Two members of a partition that is being added are paused just after its fork. No shard can then match, for any account.
The old partition must refuse new orders within a second or so, and answer balance reads, as when any partition is down.

With `control`, they are paused once `partition add` has returned.
"""
import sys
import time

sys.dont_write_bytecode = True
from net import OPERATOR, main
from rig import Folder, NotStaged, need, say

HERE, NEW = OPERATOR + "/z", ["funds-3", "funds-4", "funds-5"]


def stage(scratch, control):
    k = Folder(scratch)
    k.create("--test", "--no-tls", "--hosts", HERE, command="init", slow_margin_ms=2000)
    k.must("up")
    k.fund(8)
    for account in 1, 2:
        k.order(account=account, side="sell")
        k.order(account=account + 6, pair="TIN-EUR")
    adding = k.begin("partition", "add", "--hosts", f"{HERE},{HERE},{HERE}")
    need(lambda: any("has the fork" in k.notes(name) for name in NEW), 60, "the fork", 0.005)
    if control:
        adding.wait(30)
        time.sleep(2)
        k.must("balances")
    k.pause(*NEW[:2])
    time.sleep(6)
    if not control and any("tells clients" in k.notes(f"funds-{n}") for n in range(3)):
        raise NotStaged("the split was over before the pause")
    answers = {account: k.order(account=account) for account in (3, 4)}
    say("orders:", answers)
    say("reads of accounts with a resting order:", [k.call("GET", "balances", dict(account=a), timeout=12)[0] for a in (7, 8)])
    say("the book:", depth := k.call("GET", "depth", dict(pair="GOLD-EUR"))[1])
    say("notes of the stall:", sum("nothing can be matched" in k.notes(f"funds-{n}") for n in range(3)))
    k.resume(*NEW)
    if any(status == 200 for status, _ in answers.values()) and depth["asks"][0]["orders"] == 2:
        return True, "6 s into the stall a crossing order was accepted, and was not matched"
    return False, "no order was accepted and left unmatched"


main(stage, 180)
