#!/usr/bin/python3
"""A WebSocket comes back after more than the grace, and leaves again in the middle of its gap, when its cursor is a second or two old.
An order of its account then ends unfilled, and the WebSocket resumes at once.

Promise (docs/client.md, D53): the shard logs are kept for the grace, so a cursor that is younger loses no event.
Right: it gets the order's end. With `control`, it had stayed until the gap's end.
"""
import asyncio, json, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, "/work/shared/repro/open/ageing")
import websockets
from rig import CONTROL, NotStaged, Venue, main, say

GRACE = 12

def case(folder):
    venue = Venue(folder / "k").create("--gateways", 1, "--matching", 2, segment_bytes=16384, snapshot_interval_ms=500, resume_grace_ms=GRACE * 1000).fund()

    async def visit(cursor=None):
        url = f"ws://{venue.netloc()}/v1/stream?accounts=3" + (f"&cursor={cursor}" if cursor else "")
        async with websockets.connect(url, extra_headers={"Authorization": f"Bearer desk:{venue.keys['desk']}"}, max_size=None) as link:
            await link.send('{"op":"sync"}')
            heard = []
            while not heard or "op" not in heard[-1]:
                heard.append(json.loads(await asyncio.wait_for(link.recv(), 30)))
            return heard

    def last_cursor(heard):
        return [m["cursor"] for m in heard if "cursor" in m][-1]

    old = last_cursor(asyncio.run(visit()))
    venue.trade(1, 1, 3, 4)
    venue.trade(300 * (GRACE + 12), 300)
    venue.trade(3000, 3000, 3, 4)
    heard = asyncio.run(visit(old))
    missed = [m for m in heard if any(r.get("missed") for r in m.get("reports", []))]
    if len(missed) < 4:
        raise NotStaged(f"the gap came in {len(missed)} messages")
    left = missed[len(missed) // 2]
    venue.ask("orders", dict(account=3, client_order_id=999999, pair="X-Q", side="buy", type="limit", tif="ioc", price="1", quantity="1"))
    back = asyncio.run(visit(last_cursor(heard) if CONTROL else left["cursor"]))
    age = time.time() - left["reports"][-1]["time_us"] / 1e6
    if age > GRACE:
        raise NotStaged(f"the cursor was {age:.1f} s old")
    say("gaps:", [m for m in back if m["type"] == "gap"])
    ended = any(r.get("client_order_id") == 999999 and r["event"] == "done" for m in back for r in m.get("reports", []))
    return not ended, f"from a cursor {age:.1f} s old, the WebSocket " + ("got" if ended else "never got") + " its order's end"

main(case)
