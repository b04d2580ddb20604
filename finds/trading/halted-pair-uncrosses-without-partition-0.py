#!/usr/bin/python3
"""docs/operating.md: "When a command returns, the venue obeys it". docs/auctions.md: a halt puts an uncross off, "and the book stays crossed".

A breaker pauses X-Q for 20 s, with a crossed book. Two members of partition 0 are killed, and `venue halt` says "done". The pause runs out.
Account 3 then cancels an order far from the market, which a halt allows. With the argument `return` nobody cancels, and partition 0 is started again.
With `pair` the command is `pair state X-Q halted`.

Right: nothing trades, since nobody has opened the venue. In the control nothing is killed.
"""
from partitioned import *

PAUSE = 20


def scenario():
    start()
    deposit([1, 2, 3, 5])
    kestrel("pair", "protect", "X-Q", "--breaker-bps", 1000, "--breaker-window-ms", 600_000, "--breaker-pause-ms", PAUSE * 1000)
    away = members(0)[:2]
    place(1, 1, "sell", 100, 1)
    place(3, 1, "buy", 100, 1)
    place(3, 2, "buy", 10, 1)
    place(3, 3, "buy", 50, 1000)
    place(5, 1, "sell", 50, 1000)
    tripped = time.time()
    until(lambda: saved("depth?pair=X-Q")["state"] == "auction", "the breaker trips")
    if not CONTROL:
        kill(away)
    say(kestrel(*(("pair", "state", "X-Q", "halted") if "pair" in sys.argv else ("venue", "halt"))).said)
    halted = time.time()
    if halted > tripped + PAUSE - 1:
        raise NotStaged("the halt came after the pause")
    time.sleep(tripped + PAUSE + 3 - halted)
    say("a new order:", api("orders", order(1, 2, "buy", 10, 1)).get("reason"), "; the crossed ask has filled", status(5, 1)["filled"])
    if "return" in sys.argv:
        kestrel("up")
    else:
        saved("cancels", dict(account=3, client_order_id=4, pair="X-Q", target_client_order_id=2))
    time.sleep(3)
    say("a new order:", api("orders", order(1, 3, "buy", 10, 1)).get("reason"))
    if status(5, 1)["filled"] != "0":
        fill = saved("fills?account=5")["fills"][0]
        return 1, f"BUG: {fill['quantity']} traded at {fill['price']}, {int(fill['time_us']) / 1e6 - halted:.1f} s after the halt was confirmed: {fill}"
    return 0, "right: the book stays crossed"


conclude(scenario)
