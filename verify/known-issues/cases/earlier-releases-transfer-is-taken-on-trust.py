#!/usr/bin/env python3
"""A repeat of transfers that 0.4.0 decided is trusted to have the same rows.

Under 0.4.0, a key for another account sends a row of its own, under a withdrawal's reference and digest. After the upgrade, that
withdrawal is answered as done and moves nothing. With `control` the other key sends its row after the upgrade.
"""
import hashlib
import re
import struct
import tomllib

from earlier import earlier_venue, upgrade
from testbed import connect
from venue import CONTROL, scratch, verdict

LOGON, CALL, TRANSFERS = b"K\2", b"\0\0", b"\6"


def varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def text(string):
    return varint(len(string)) + string.encode()


def row(account, asset, units):
    return varint(account) + varint(asset) + varint(units << 1 ^ units >> 63)


def held(venue, account):
    return sum(float(balance["total"]) for balance in venue.table("balances") if balance["account"] == str(account))


def send_own_row(venue):
    key = tomllib.loads((venue.dir / "credentials/keys/other.toml").read_text())
    usd = [asset["asset"] for asset in venue.table("asset list")].index("USD")
    digest = hashlib.sha256(row(5, usd, -1000 * 10**8)).hexdigest()
    with connect(re.search(r'client\w* = "([^"]+)"', (venue.dir / "cluster.toml").read_text())[1]) as link:
        for frame in (LOGON + text(key["id"]) + text(key["secret"]) + varint(1),
                      CALL + TRANSFERS + varint(1) + text("wire") + text(digest) + varint(0) + varint(1) + row(900, usd, 1)):
            link.sendall(struct.pack("<i", len(frame)) + frame)
            link.recv(1 << 16)
        while not held(venue, 900):
            pass


with scratch(340) as folder:
    venue = earlier_venue(folder)
    venue.run("key issue", "other", "--access", "transfer", "--accounts", "900")
    venue.transfer("deposit", "opening", [(5, "USD", 1000)])
    if not CONTROL:
        send_own_row(venue)
    upgrade(venue)
    if CONTROL:
        send_own_row(venue)

    done = venue.transfer("withdraw", "wire", [(5, "USD", 1000)], check=False)
    left = held(venue, 5)
    verdict(int(done.returncode == 0 and left > 0), f"expected a failure, or nothing left; got exit {done.returncode}, with {left} left: {done.said[-150:]}")
