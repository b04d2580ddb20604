#!/usr/bin/python3
"""docs/quotes.md: "Every partition does so, so the limit holds while the account's own is away".

Under 0.7.0 (the launcher in $KESTREL_0_7_0), account 1 sets a limit of 500 Q. The venue rolls to this release and is finalized. The account then bids 400 Q
on each of four pairs, on four shards, and its partition is killed. Account 2 sells into one ladder every two seconds.

Right: the second sale passes the limit, so the third and fourth find nothing. The control sets the same limit again after the upgrade.
"""
from partitioned import *

PAIRS = ["A-Q", "B-Q", "C-Q", "D-Q"]


def scenario():
    pairs = file("pairs.csv", "pair,base,quote,tick_size,lot_size\n" + "".join(f"{pair},{pair[0]},Q,1,1\n" for pair in PAIRS))
    subprocess.run([os.environ["KESTREL_0_7_0"], *map(str, ["up", "--dir", folder, "--pairs", pairs, "--partitions", 2, "--shards", 4, "--matching", 2, "--gateways", 1,
                    "--base-port", BASE + 10, "--set", "own_cores=0", "--set", "failure_timeout_ms=400"])], check=True, capture_output=True)
    gateways[:] = [p["endpoints"]["http"].split("//")[1] for p in processes() if p["role"] == "gateway"]
    deposit((1, 2), "ABCDQ")
    saved("protects", dict(account=1, client_order_id=1, pair="A-Q", value="500", window_ms=60_000))
    saved("orders?account=1")
    if "stop" in sys.argv:
        kestrel("down")
        kestrel("up")
    else:
        say(kestrel("restart", limit=300).said)
    say(kestrel("upgrade", "finalize").said)
    time.sleep(1)
    if CONTROL:
        saved("protects", dict(account=1, client_order_id=2, pair="A-Q", value="500", window_ms=60_000))
    for id, pair in enumerate(PAIRS, 3):
        saved("quotes", dict(account=1, client_order_id=id, pair=pair, bids=[["100", "4"]], asks=[]))
    saved("orders?account=1")
    if "present" not in sys.argv:
        kill(members(1))
    values = []
    for id, pair in enumerate(PAIRS, 1):
        time.sleep(2)
        place(2, id, "sell", 100, 4, pair, tif="ioc")
        values.append(100 * int(status(2, id)["filled"]))
    return int(sum(values) > 800), f"under a limit of 500 Q, four sales that were 2 s apart filled {values}"


conclude(scenario, 400)
