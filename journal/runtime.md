# The event loop, the JVM and the launcher

Figures are from a 32-core virtual machine that other work shared, so they rank options and are no benchmark.

## One thread drives Netty

Netty's own threads would put two hand-offs on every hop. `ManualIoEventLoop` lets the process's thread poll, step the
agent and flush, in the same order as the simulator.

| 64-byte echo on loopback | |
|---|---|
| Round trip p50 / p99, blocking | 65 / 105 µs |
| The same, spinning | 13 / 18 µs |
| Garbage for one turn that reads and writes | 128 bytes |
| Heap for an idle connection | 1.5 KB |
| Lateness of a 200 µs deadline, p50 | 89 µs with Linux's default timer slack, 29 µs with 1 µs |

Polling before each step is not enough for a paused process, since the pause can fall between the poll and the clock
read. So a poll that seems to have taken over 5 ms is repeated before the agent sees the time.

A sender that stops at its bound on unsent bytes gets no callback when the end of the turn empties the queue, and would
sleep on work. So a turn that sent much is followed by another at once.

Netty swallows what handlers throw, so each callback records its failure and the loop throws it. Bug: both waiting for
a background loop and closing it threw that same exception, which a try-with-resources turns into a complaint about
self-suppression. It showed when `send` gave up on a stalled cluster.

## Collector

State is 256 KiB arrays that live for ever. Filling 700 MB of them, then making small garbage:

| Options | Longest allocation | Longest pause |
|---|---|---|
| G1 | 0.4 ms | 58 ms |
| Serial, 16 MB young | 46 ms | 45 ms, copying the arrays |
| Serial, arrays pretenured | 0.4 ms | 4 ms, and typically 0.1 ms |
| The same with huge pages | 5 to 6 ms | 13 ms |

A real cluster, through 10 million deposits and then 15 s at 300,000 requests a second:

| Options | Pauses of a matching process | Gateway's memory |
|---|---|---|
| Serial, 16 MB young | 4, median 9 ms, longest 11 ms | 133 MB |
| Serial, 3 MB young | 24, median 1.3 ms, longest 4.4 ms | 157 MB |
| ZGC | none; in funds up to 2.3 ms | 521 MB |

Two guesses were wrong. Little garbage does not make pauses short: their length comes from buffers and tables that are
still growing, so only a small young generation bounds them. And huge pages are not free in a virtual machine, where
the first touch of one takes milliseconds; only settlement, for which no client waits, uses them.

Serial was kept for its memory and its lack of barriers and background threads. Its cost is that garbage which is
promoted, as in a large deposit, stays until the heap is full. ZGC is the alternative if that comes to matter.

Each GiB of heap limit costs about 4 MiB of tables from the start, so matching processes are limited to 6 GiB, which
holds the most orders that funds admits. With 4 GiB an idle one in `venue` held 100 MiB.

## Starting

The launcher records the JDK's ahead-of-time cache from a tiny cluster run in one JVM. picocli's classes are too old for
the cache and cost over 0.1 s, so the usual form of `node` does not load them. From `kill -9` to live then takes 0.4 to
0.6 s with a small state.

## Knowing what runs

A pid file can name a recycled pid, and a zombie looks alive. A file lock has neither fault. Probing the lock that keeps
a second process out would make a starting process fail, so there are two: one excludes, and one says that the pid is
valid.
