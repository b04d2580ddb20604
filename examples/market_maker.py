#!/usr/bin/python3
"""Quotes both sides of one pair, and quotes again around the price of each fill.

Needs Debian's python3-websockets. docs/http.md shows a run.
"""

import argparse
import asyncio
import itertools
import json
import ssl
import sys
import time
import tomllib
from decimal import Decimal
from urllib.parse import urlencode

import websockets


def bought(fill):
    return Decimal(fill["quantity"]) * (1 if fill["side"] == "buy" else -1)


class Maker:
    def __init__(self, args):
        self.args = args
        self.middle = args.price
        self.position = Decimal(0)
        self.cursor = None
        self.quotes = set()
        # The venue remembers ids, so a restart must not use an earlier run's.
        self.ids = itertools.count(time.time_ns() // 1000)

    def operation(self, op, **fields):
        return {"op": op, "account": self.args.account, **fields}

    def request(self, op, **fields):
        # A request that a failover holds up for two seconds is dropped, and does not trade at an old price.
        valid_until = time.time_ns() // 1000 + 2_000_000
        return self.operation(
            op, client_order_id=next(self.ids), pair=self.args.pair, valid_until=valid_until, **fields)

    def requote(self):
        """A stream's requests take effect in order, so the old quotes go before the new ones come."""
        requests = [self.request("mass_cancel")]
        for side, price in ("buy", self.middle - self.args.edge), ("sell", self.middle + self.args.edge):
            requests.append(self.request(
                "new", side=side, tif="post_only", price=f"{price:f}", quantity=f"{self.args.quantity:f}"))
        self.quotes = {request["client_order_id"] for request in requests}
        return json.dumps(requests)

    async def handle(self, report):
        """Returns whether the quotes need renewing."""
        event, reason = report["event"], report.get("reason")
        if report.get("pair") != self.args.pair:
            return False
        if event == "fill":
            self.middle = Decimal(report["price"])
            self.position += bought(report)
            print(report["side"], report["quantity"], "at", report["price"], "position", self.position, flush=True)
            return True
        if event == "reversal":
            self.position -= bought(report)
            print("reversed", report["side"], report["quantity"], "position", self.position, flush=True)
            return False
        if report["client_order_id"] not in self.quotes:
            return False
        if event == "rejected" and reason != "stale":
            sys.exit(f"rejected: {reason}")
        if event in ("refused", "rejected") or reason in ("would_cross", "cancelled"):
            self.quotes.clear()
            await asyncio.sleep(0.1)
            return True
        return False

    async def trade(self, socket):
        # No quote goes out before the timer that would cancel it is set.
        guarded = False
        async for text in socket:
            message = json.loads(text)
            if message["type"] in ("error", "closing") and message["status"] not in (408, 503, 504):
                sys.exit(message["message"])
            renew = [await self.handle(report) for report in message.get("reports", [])]
            self.cursor = message.get("cursor", self.cursor)
            timer = message["type"] if message.get("id") == "timer" else None
            if message["type"] == "ready" or timer == "error":
                await asyncio.sleep(0.1 if timer else 0)
                await socket.send(json.dumps(self.operation("cancel_on_disconnect", id="timer", timeout_ms=2000)))
            elif timer == "reply" or (guarded and any(renew)):
                guarded = True
                await socket.send(self.requote())

    async def run(self, key):
        for url in itertools.cycle(self.args.url):
            query = {"accounts": self.args.account, "session": f"maker-{self.args.account}-{self.args.pair}"}
            if self.cursor:
                query["cursor"] = self.cursor
            scheme, address = url.replace("http", "ws", 1).split("://")
            tls = ssl.create_default_context(cafile=self.args.authority) if scheme == "wss" else None
            target = f"{scheme}://{key['id']}:{key['secret']}@{address}/v1/stream?{urlencode(query)}"
            try:
                async with websockets.connect(
                        target, ssl=tls, max_size=None, ping_interval=1, ping_timeout=2, close_timeout=0) as socket:
                    await self.trade(socket)
            except websockets.InvalidHandshake as error:
                if "HTTP 4" in str(error):
                    sys.exit(f"{url}: {error}")
            except (OSError, asyncio.TimeoutError, websockets.ConnectionClosed) as error:
                print(f"{url}: {error}", file=sys.stderr)
            await asyncio.sleep(0.1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", nargs="+", help="each gateway's http endpoint")
    parser.add_argument("--key", required=True, type=argparse.FileType("rb"), help="the key's file")
    parser.add_argument("--authority", help="authority.pem, for a cluster with TLS")
    parser.add_argument("--account", required=True, type=int)
    parser.add_argument("--pair", default="BTC-USD")
    parser.add_argument("--price", required=True, type=Decimal, help="the middle of the first quotes")
    parser.add_argument("--edge", default="5", type=Decimal, help="from the middle to each quote")
    parser.add_argument("--quantity", default="0.1", type=Decimal)
    args = parser.parse_args()
    asyncio.run(Maker(args).run(tomllib.load(args.key)))


if __name__ == "__main__":
    main()
