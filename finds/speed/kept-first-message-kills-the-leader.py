#!/usr/bin/env python3
"""While its key is held for overload, a binary client's new connection starts with a run of 150 orders (before any Attach, which should get `not_attached` or
`unknown_session`), and then a timer's call. Every frame is well-formed. No funds member may stop, and no gateway lose its link.
`control` sends the Attach first. `old` runs 0.7.0. Run under `ns` from the product's root."""
import struct, sys; sys.dont_write_bytecode = True
from rig import *
CONTROL, RELEASE = "control" in sys.argv, OLD if "old" in sys.argv else NEW
def var(n): return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + var(n >> 7)
def text(s): return var(len(s)) + s.encode()
def frame(b): return struct.pack("<I", len(b)) + b
def scenario():
    with Cluster(1, RELEASE, lambda _: RELEASE, failure_timeout_ms=2000) as c:
        key = c.key("desk"); c.fund(range(1, 10))
        def log_on(gateway):
            s = socket.create_connection(c.address(gateway, "client")); s.sendall(frame(b"K\x03" + text(key[0]) + text(key[1]) + b"\x01")); s.recv(1 << 16); return s
        def attach(session): return frame(b"\0\0\x01" + struct.pack("<q", session) + b"\x01\0")
        def run(session, account, first, count):  # Orders that are `ioc`, and meet nothing.
            return frame(b"\0\0\0" + struct.pack("<q", session) + b"\x01\0\x09" + var(account) + var(2 * first) + var(2 * (first + session * 10 ** 6)) + b"\0\x0a\x01" + b"\xc9\x02\0\x0a\x01" * (count - 1))
        def quietly(work):
            def run():
                try: work()
                except OSError: pass
            threading.Thread(target=run, daemon=True).start()
        floods = [log_on(n % 2) for n in range(40)]; kept = [log_on(n % 2) for n in range(250)]
        for n, s in enumerate(floods, 1): s.sendall(attach(n)); s.recv(1 << 16)
        for n, s in enumerate(floods, 1):  # The overload: 40 sessions each send 240,000 orders at once.
            quietly(lambda s=s, n=n: s.sendall(b"".join(run(n, 2 + n % 8, 1 + 4000 * k, 4000) for k in range(60))))
            quietly(lambda s=s: all(iter(lambda: s.recv(1 << 20), b"")))
        for n, s in enumerate(kept, 100):
            time.sleep(0.04)
            timer = frame(b"\0\0\x13\0\x01\x01" + struct.pack("<q", n) + b"\0" + var(60000) + bytes(8))
            s.sendall(attach(n) * CONTROL + run(n, 1, 1, 150) + timer)
            if any(p.poll() is not None for p in c.running.values()): break
        time.sleep(2)
        dead = [n for n, p in c.running.items() if p.poll() is not None]
        notes = subprocess.run("grep -i -A4 'malformed\\|exception\\|ends early\\|bad \\|leads term' *.notes | cut -c1-220 | head -30", shell=True, cwd=c.folder, capture_output=True, text=True).stdout
        print(notes)
        return not dead and "alformed" not in notes, f"after {n - 99} such connections, the processes that have stopped are {dead}"
conclude(scenario)
