#!/usr/bin/env python3
"""One cut link (a gateway from settlement) ends a stream that resumes across a gap with the final `cursor_expired`, although the other gateway can serve it.

The same cursor is then tried on the other gateway. `control` cuts nothing. The links are cut through the setting `ailments`.
"""
import sys
from programs import cut_links
from testbed import NotStaged, Stream, main, order

SETTINGS = "segment_bytes=65536", "shard_replay_bytes=65536", "resume_grace_ms=1000", "snapshot_interval_ms=1000", "ailments=1"


def resume(cluster, gateway, cursor):
    again = Stream(cluster.http[gateway], cluster.key(), accounts=1, cursor=cursor)
    last = again.until(lambda message: message["type"] == "closing" or any(row["event"] == "fill" for row in message.get("reports", [])), 45) or {}
    return "its fill" if "reports" in last else last.get("error")


def stage(cluster):
    cluster.start(*(word for setting in SETTINGS for word in ("--set", setting)))
    cluster.deposit([(1, "GOLD", 100), (2, "EUR", 10**6)], "opening")
    first = Stream(cluster.http[0], cluster.key(), accounts=1)
    first.until(lambda message: message["type"] == "ready", 10)
    cluster.decided("POST", "orders", order(1, 1, side="sell", quantity="5"))
    cursor = first.until(lambda message: any(row["event"] == "resting" for row in message.get("reports", [])), 10)["cursor"]
    first.link.close()
    cluster.decided("POST", "orders", order(2, 1))
    head = "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"
    for turn in range(1, 20):
        rows = "".join(f"{row * 50},2,new,{turn * 10**6 + row},GOLD-EUR,buy,limit,ioc,1,1,\n" for row in range(20_000))
        cluster.must("send", "--file", cluster.file("others.csv", head + rows))
        if min(s["log_start"] for p in cluster.processes() for s in p["services"] if s["name"] == "shard-0") > 0:
            break
    else:
        raise NotStaged("the shard's log was not trimmed")
    if "control" not in sys.argv:
        cut_links(cluster.folder, ["gateway-0"], ["settlement-0", "settlement-1"])
    here, there = resume(cluster, 0, cursor), resume(cluster, 1, cursor)
    if there != "its fill":
        raise NotStaged(f"the other gateway gave {there}")
    return here != "its fill", f"expected the fill, or an error that says to try again; the cut gateway gave {here}, and the other {there}"


main(stage, 240)
