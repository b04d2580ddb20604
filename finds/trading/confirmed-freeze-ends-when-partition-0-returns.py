#!/usr/bin/python3
"""docs/operating.md: "When a command returns, the venue obeys it", and a rerun of an action that "has been undone since ... fails and says so".

While partition 1 is away, `account freeze 1` fails after 5 s, as the manual says, and takes effect at its return. The operator later unfreezes the account.
Some time after that partition 0 is away, and the operator runs `account freeze 1` until it says "done". Partition 0 returns. Nobody unfreezes.

Right: the account is still frozen. The control leaves out the first freeze and the unfreeze.
"""
from partitioned import *


def frozen():
    return kestrel("account", "frozen").stdout.split()


def scenario():
    start()
    deposit([1, 2, 3, 4])
    if not CONTROL:
        away = members(1)
        pause(away)
        time.sleep(2)
        say("partition 1 is away; freeze:", kestrel("account", "freeze", 1, must=False).said)
        resume()
        until(lambda: api("orders", order(1, int(time.time() * 1000), "buy", 1, 1)).get("reason") == "account_frozen" or "1" in frozen(), "the freeze holds")
        time.sleep(2)
        say("it is back; unfreeze:", kestrel("account", "unfreeze", 1).said)
    kill(members(0)[:2])
    time.sleep(2)
    for _ in range(3):
        done = kestrel("account", "freeze", 1, must=False)
        say("partition 0 is away; freeze:", done.returncode, done.said)
        if done.returncode == 0:
            break
    else:
        raise NotStaged("the freeze was never confirmed")
    say("an order now:", api("orders", order(1, 2 * 10**12, "buy", 1, 1)))
    kestrel("up")
    place(4, 1, "sell", 100, 1)
    time.sleep(3)
    after = api("orders", order(1, 2 * 10**12 + 1, "buy", 100, 1))
    say("partition 0 is back; frozen:", frozen(), "; an order:", after)
    say(kestrel("operations").stdout)
    if after["http"] == 200:
        say(kestrel("withdraw", "--batch", "out", "--file", file("out.csv", "account,asset,amount\n1,Q,5000\n"), must=False).said)
        return 1, f"BUG: the freeze was confirmed, nobody lifted it, and the account trades: {saved('fills?account=1')['fills']}"
    return 0, "right: the account is still frozen"


conclude(scenario)
