#!/usr/bin/python3
"""A breaker pauses a pair, and `/v1/listing` still calls it open. The control's auction is an operator's."""
from desk import *


def scenario(venue):
    venue.create("--gateways", 1)
    venue.fund(1, 2)
    venue.run("pair state A-Q auction" if CONTROL else "pair protect A-Q --breaker-pause-ms 600000 --reference-price 100")
    venue.order(1, 1, "sell", 150, 1)
    venue.order(2, 1, "buy", 150, 1)
    wait("the pause", lambda: venue.table("pair list")[0]["state"] == "auction")
    state = venue.http("listing")[1]["pairs"][0]["state"]
    return state != "open", f"pair list says auction, and the listing says {state}"


conclude(scenario)
