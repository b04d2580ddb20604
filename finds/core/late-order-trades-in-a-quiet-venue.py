#!/usr/bin/python3
"""partitions.md: an absent partition's order that is over a second late ends as `stale`, with no trade. controls.md: no order trades after its expiry time.

Partition 1 is cut from the order log, and acknowledges for a moment longer. Its account 1 sends bids that expire in 5 s. The cut is mended 14 s later.
Nobody else trades meanwhile. The bids must end with no trade. In the control, another account places an order on another pair just before the cut ends.
"""
import time
import net
from net import ask
from rig import NotStaged, need, say


def stage(scratch, control):
    places = {**{f"funds-{n}": "3/z" for n in (3, 4, 5)}, **{f"order-{n}": "4/z" for n in range(3)}}
    k, hosts = net.spread(scratch, places, "--partitions", 2)
    k.fund(4)

    def terms(account, id, side, pair="GOLD-EUR", quantity="1", **more):
        return dict(account=account, client_order_id=id, pair=pair, side=side, price="100", quantity=quantity, **more)

    def place(*words, **more):
        need(lambda: ask(k, "orders", terms(*words, **more))[0] == 200, 8, "an order to be accepted")

    place(2, 1, "sell", quantity="1000")
    ask(k, "status?account=2&client_order_id=1")
    time.sleep(3)
    hosts[3].cut(hosts[4])
    sent, ids = time.time(), []
    while ask(k, "orders", terms(1, len(ids) + 10, "buy", expires_at=int((sent + 5) * 1e6)))[0] == 200:
        ids.append(len(ids) + 10)
        time.sleep(0.05)
    time.sleep(14)
    if control:
        place(2, 3, "sell", "TIN-EUR")
    asks = ask(k, "depth?pair=GOLD-EUR")[1]["asks"]
    say(len(ids), "bids were acknowledged in the cut. 14 s later the asks are", asks)
    hosts[3].mend()
    ends = [need(lambda: (s := ask(k, f"status?account=1&client_order_id={id}")[1]).get("state") == "done" and s["reason"], 40, "the bids to end") for id in ids]
    if not ids or asks[0]["quantity"] != "1000":
        raise NotStaged("no bid was held up by the cut")
    if fills := ask(k, "fills?account=1", timeout=10)[1].get("fills"):
        return True, f"{len(fills)} of {len(ids)} bids traded 14 s after their acknowledgement and 9 s after their expiry; the last trade is dated {fills[0]['time_us'] / 1e6 - sent:.1f} s after the cut began"
    return False, f"the bids ended as {set(ends)}"


net.main(stage, 200)
