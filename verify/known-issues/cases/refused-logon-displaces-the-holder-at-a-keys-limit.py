#!/usr/bin/python3
"""fix.md: a refused Logon changes nothing, and a connection that has the session keeps it.

A key has all its 65,536 slices on both gateways, one of them for a FIX session, and another of its programs keeps asking for one more.
The session logs on again. It must get in, or keep its first connection. In the control nobody asks.
"""
import re
import struct
import threading

from fixlab import *

SLICES = 256
CLOSING = 2


def var(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + var(number >> 7)


def subscribe(cluster, gateway, slices):
    """A connection of the binary protocol with so many slices, or None if it is refused."""
    host, port = re.findall(r'client_address = "(.*):(.*)"', (cluster.dir / "cluster.toml").read_text())[gateway]
    link = socket.create_connection((host, int(port)), 20)
    stream = link.makefile("rb")
    logon = b"K\x03" + b"".join(var(len(text)) + text.encode() for text in cluster.key) + b"\x01"
    accounts = b"".join(var(1000 + 2 * n) * 2 + b"\x01\x00" for n in range(slices))
    for frame in (logon, b"\x02" + var(slices) + accounts + b"\x02" + b"\x01\0\0\0\0" * 2 + b"\0\0"):
        link.sendall(struct.pack("<i", len(frame)) + frame)
        kind = stream.read(struct.unpack("<i", stream.read(4))[0])[0]
        if kind == CLOSING:
            return None
    return link


def rival(cluster, held, over):
    while not over.wait(0.001):
        if link := subscribe(cluster, 0, 1):
            return held.append(link)


def scenario():
    with Cluster(failure_timeout_ms=1000) as cluster:
        holder, mover, over = Session(cluster), Session(cluster), threading.Event()
        holder.log_on(0, "9002=1")
        held = [subscribe(cluster, gateway, SLICES - (gateway == n == 0)) for gateway in (0, 1) for n in range(SLICES)]
        if not all(held) or subscribe(cluster, 0, 1) or subscribe(cluster, 1, 1):
            raise NotStaged("the key does not have exactly its share")
        if "control" not in sys.argv:
            threading.Thread(target=rival, args=(cluster, held, over), daemon=True).start()
        mover.connect(1, "141=Y|9002=1")
        time.sleep(0.3)
        holder.send("1", "112=there")
        reply = mover.take(15) or {}
        over.set()
        holder.send("1", "112=still")
        holder.drain(3)
        return reply.get(35) == "A" or not holder.closed, f"the Logon got {show(reply)}, and the holder was {'' if holder.closed else 'not '}closed"


conclude(scenario, 150)
