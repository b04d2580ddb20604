"""One key sets a limit by value for each of its many accounts. Another key's first such limit is then `at_capacity`.

`control`: the first key sets only ten.
"""
import subprocess
import sys
from contextlib import suppress

from testbed import NotStaged, main

ACCOUNTS = 10 if "control" in sys.argv else 100_100


def stage(c):
    c.start(shards=40)
    c.deposit([(account, "EUR", 10) for account in range(1, ACCOUNTS + 2)], "opening")
    header = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id,value,window_ms\n"
    rows = "".join(f"0,{account},protect,1,GOLD-EUR,,,,,,,10,1000\n" for account in range(1, ACCOUNTS + 1))
    # It retries the refused ones for as long as it is let.
    with suppress(subprocess.TimeoutExpired):
        c.run("send", "--file", c.file("limits.csv", header + rows), "--speed", "max", timeout=30)
    limit = dict(account=ACCOUNTS + 1, client_order_id=1, pair="GOLD-EUR", value="10", window_ms=1000)
    status, answer = c.decided("POST", "protects", limit, seconds=5, key=c.key("operator"))
    if status != 200 and "at_capacity" not in str(answer):
        raise NotStaged(f"{status} {answer}")
    return status != 200, f"expected the other key's limit to be accepted; got {status} {answer}"


main(stage, 200)
