#!/usr/bin/python3
"""files.md: rows may leave out their last cells, and one fault refuses a whole file. This row means a tick of 1.1, a lot of 1 and a maker's fee of 10,
and leaves the taker's fee out. It must be refused, or read so. In the control the header has a further column of notes.
"""
from archived_venue import *

with scratch() as folder:
    k = Venue(folder / "k")
    header = "pair,base,quote,tick_size,lot_size,maker_fee_bps,taker_fee_bps" + ",note" * CONTROL
    made = k.run("up", "--pairs", k.file("pairs.csv", header + "\nX-Q,X,Q,1,1,1,10\n"), "--shards", 1, "--matching", 2, "--gateways", 1, *ports(0),
                 "--set", "own_cores=0", "--set", "failure_timeout_ms=1000", check=False)
    if made.returncode:
        verdict(0 if "line 2" in made.said else 2, f"the file is refused: {made.said}")
    terms = k.table("pair list")[0]
    verdict(int(terms["tick_size"] != "1.1"), "the pair is listed with " + ", ".join(f"{name} {terms[name]}" for name in ("tick_size", "lot_size", "maker_fee_bps", "taker_fee_bps")))
