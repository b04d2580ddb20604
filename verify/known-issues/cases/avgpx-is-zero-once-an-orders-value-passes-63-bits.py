"""The quote asset has 12 decimals, and a tick times a lot is one unit. A FIX session's offer fills for 5 million, which is withdrawn.
The offer is replaced with a lower price and a larger total, and fills for 4.5 million more. That fill's AvgPx is 0, and not 678.57.
With `control`, the second fill is for 4 million."""
from fractions import Fraction

import floor
from fixlab import Session, order, replace
from floor import CONTROL, saved
from quoting import ask, sync


class Doors:
    def __init__(self):
        self.gateways = [process for process in floor.processes() if process["role"] == "gateway"]
        self.key = floor.bearer()["Authorization"].split()[1].split(":")


def scenario():
    floor.start("pair,base,quote,tick_size,lot_size\nA-Q,A,Q,0.000001,0.000001\n", assets="asset,decimals\nA,8\nQ,12\n")
    floor.deposit([(1, "A", 20000), (2, "Q", 5000000)])
    session, second = Session(Doors()), 8000 if CONTROL else 9000
    session.log_on(0, "141=Y")
    ask(session, "D", order("offer", 1, "sell", 6000, 1000))
    saved("orders", floor.order(2, 1, "A-Q", "buy", 1000, 5000))
    saved("withdrawals", {"reference": "out", "account": 1, "asset": "Q", "amount": "5000000"}, key="operator")
    saved("deposits", {"reference": "in", "account": 2, "asset": "Q", "amount": "5000000"}, key="operator")
    ask(session, "G", replace("lower", "offer", 1, 15000, 500))
    saved("orders", floor.order(2, 2, "A-Q", "buy", 500, second))
    fill = [message for message in sync(session) if message.get(150) == "F" and message[31] == "500"][-1]
    right = Fraction(5000 * 1000 + second * 500, 5000 + second)
    return int(abs(Fraction(fill[6]) - right) > Fraction(1, 1000)), f"CumQty is {fill[14]} and AvgPx {fill[6]}; the average is {float(right):.6f}"


floor.conclude(scenario)
