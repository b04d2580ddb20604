#!/usr/bin/python3
"""`send` lets a quote go although its `protect` was rejected. By commands.md it "leaves only once the protect rows that guard it are accepted".

The file has a `protect` of 4.75, which is off the lot of 0.5, and three asks of 5. A sweep must not fill more than the first of them.
In the control the `protect` is of 5.
"""
from desk import *


def scenario(venue):
    venue.create("--gateways", 1)
    venue.fund(1, 2)
    rows = [f"0,1,protect,1,A-Q,,,,,{5 if CONTROL else 4.75},,,,60000", "0,1,quote,2,A-Q,,,,,,,,100:5 101:5 102:5,"]
    reports = venue.root / "reports.csv"
    send = venue.run("send", "--file", venue.file("quotes.csv", ORDERS + ",bids,asks,window_ms\n" + "\n".join(rows) + "\n"), "--reports", reports, check=False)
    ends = {row["client_order_id"]: f"{row['event']} {row['reason']}" for row in csv.DictReader(reports.open())} if reports.exists() else {}
    venue.order(2, 2, "buy", 102, 15)
    filled = sum(float(row["quantity"]) for row in venue.table("trades"))
    return filled <= 5, f"send exited with {send.returncode}; its rows' last events are {ends}; {filled:g} filled"


conclude(scenario)
