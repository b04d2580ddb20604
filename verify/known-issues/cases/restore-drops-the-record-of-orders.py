"""After a restore with the whole archive, `history` cannot find an order that is minutes old, though the old archive has it.

The logs are small, so that they have been trimmed past the order by the time of the backup. `control`: there is no restore.
"""
import time

from venue import CONTROL, ORDERS, Venue, scratch, verdict

MIB = 1 << 20
FILLER = 120_000


def send(venue, rows):
    venue.run("send", "--speed", "max", "--file", venue.file("orders.csv", ORDERS + "".join(rows)))


with scratch() as folder:
    venue = Venue(folder / "old").create(
        failure_timeout_ms=2000, segment_bytes=MIB, shard_replay_bytes=MIB, funds_segment_bytes=MIB,
        snapshot_replay_bytes=MIB, snapshot_pinned_bytes=2 * MIB, snapshot_interval_ms=1000, resume_grace_ms=1000).fund()
    send(venue, ["0,1,new,7,BTC-USD,buy,limit,gtc,50,3,\n", "0,1,cancel,8,BTC-USD,,,,,,7\n"])
    for first in range(1, 3 * FILLER, FILLER):
        send(venue, (f"0,20,new,{n},BTC-USD,buy,limit,ioc,1,1,\n" for n in range(first, first + FILLER)))
        time.sleep(2)

    if not CONTROL:
        venue.run("backup", "--to", folder / "backup")
        venue.run("down")
        venue = Venue(folder / "restored")
        venue.restore(folder / "backup")
        venue.run("up")
        venue.run("venue open")

    history = venue.run("history", "--account", 1, "--order", 7, check=False)
    verdict(int("cancelled" not in history.stdout), f"expected the order and its cancel; got: {history.said}")
