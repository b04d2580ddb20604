#!/usr/bin/env python3
"""Two ways for a shard to order several partitions, as chains of real hops and syncs that do no other work.

    client -> leader -> follower -> shard by time ------------------------> client
    client -> leader -> follower -> shard by arrival -> its second member -> client

    ordering.py hop PORT NEXT SYNC_FILE
    ordering.py time|arrival PORT NEXT PARTITIONS SYNC_FILE
    ordering.py client PORT SECONDS SHARE@LEADER...

Each millisecond the client sends every partition one batch, as large as its share of 300,000 requests a second.
"""
import heapq, os, select, socket, struct, sys, time

HEADER = struct.Struct("<qii")
REQUEST_BYTES = 16


def dial(address):
    host, port = address.split(":")
    for _ in range(300):
        try:
            peer = socket.create_connection((host, int(port)))
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return peer
        except ConnectionRefusedError:
            time.sleep(0.1)
    sys.exit("cannot reach " + address)


def syncer(path, size=64 << 20):
    file = os.open(path, os.O_CREAT | os.O_RDWR, 0o600)
    os.write(file, bytes(size))
    os.fsync(file)
    at = 0

    def sync(data):
        nonlocal at
        os.pwrite(file, data, at)
        os.fdatasync(file)
        at = (at + len(data)) % (size // 2)

    return sync


def batches(buffer):
    while len(buffer) >= HEADER.size:
        stamp, partition, count = HEADER.unpack_from(buffer)
        length = HEADER.size + count * REQUEST_BYTES
        if len(buffer) < length:
            return
        yield stamp, partition, count, bytes(buffer[:length])
        del buffer[:length]


def hop(server, onward, path):
    sync, out, source = syncer(path), dial(onward), server.accept()[0]
    while data := source.recv(1 << 20):
        sync(data)
        out.sendall(data)


def shard(by_time, server, onward, partitions, path):
    sync, out = syncer(path), dial(onward)
    buffers = {server.accept()[0]: bytearray() for _ in range(partitions)}
    marks, waiting = [0] * partitions, []
    while True:
        for source in select.select(list(buffers), [], [])[0]:
            if not (data := source.recv(1 << 20)):
                return
            buffers[source] += data
            for stamp, partition, _, batch in batches(buffers[source]):
                marks[partition] = stamp
                heapq.heappush(waiting, (stamp, batch))
        ready = b""
        while waiting and (not by_time or waiting[0][0] <= min(marks)):
            ready += heapq.heappop(waiting)[1]
        if ready and not by_time:
            sync(ready)
        out.sendall(ready)


def client(server, seconds, leaders):
    shares = [float(leader.split("@")[0]) for leader in leaders]
    outs = [dial(leader.split("@")[1]) for leader in leaders]
    source, buffer, waits = server.accept()[0], bytearray(), []
    time.sleep(2)
    start = due = time.monotonic_ns()
    while due < start + seconds * 1e9:
        while due <= time.monotonic_ns():
            for partition, out in enumerate(outs):
                count = round(300 * shares[partition])
                out.sendall(HEADER.pack(due, partition, count) + bytes(count * REQUEST_BYTES))
            due += 1_000_000
        if select.select([source], [], [], max(0, due - time.monotonic_ns()) / 1e9)[0]:
            buffer += source.recv(1 << 20)
            now = time.monotonic_ns()
            waits += [((now - stamp) / 1e6, p, n) for stamp, p, n, _ in batches(buffer) if stamp > start + 1e9]
    report("all", waits)
    report("but the last partition", [wait for wait in waits if wait[1] < len(outs) - 1])


def report(name, waits):
    each = sorted(wait for wait, _, count in waits for _ in range(count // 10))
    print(f"{name}: p50 {each[len(each) // 2]:.1f} p99 {each[len(each) * 99 // 100]:.1f} max {each[-1]:.1f} ms")


role, port, *rest = sys.argv[1:]
listener = socket.create_server(("", int(port)))
if role == "hop":
    hop(listener, *rest)
elif role == "client":
    client(listener, float(rest[0]), rest[1:])
else:
    shard(role == "time", listener, rest[0], int(rest[1]), rest[2])
