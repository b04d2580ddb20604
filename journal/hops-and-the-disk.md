# Every hop of a request, and the disk's tail

## The problem

At 300,000 a second, the median and the p99 should be 0.7 of those of Aeron's spinning echo, and the p99.9 no more than its. `peers/compare` at `8ae73537`, 25 s each, in turn on an idle 32-core EPYC:

| p50 / p99 / p99.9, ms | | | |
|---|---|---|---|
| Kestrel | 0.89 / 3.35 / 6.6 | 0.75 / 2.17 / 3.8 | 0.72 / 2.02 / 5.6 |
| Aeron | 1.06 / 2.32 / 5.4 | 0.99 / 2.24 / 6.4 | 0.93 / 2.03 / 4.5 |
| Kestrel's longest gap when its leader is killed | 29 | 30 | 62 |

**All three targets are missed.** The kill took 21 to 27 ms in 0.5.0, but on another host. The two were not run in turn.

## How it was traced

`4e6e5b8e`, `dcbb7902` and `02bbdd17` (branches `trace-hops-1`, `-2` and `-4`) note every hop and file operation in mapped files, on one clock. `verify/bench/trace.py` there joins them for one request in 64.
As in [lean loops](lean-loops.md), changes are drawn on or off for each 200 ms. Mean µs in one quiet run of 40 s at `4e6e5b8e`, with a p50 of 740 and a p99 of 2,239. Its drawn changes were on half of the time.

| Until | Around the median | The p99 | The p99.9 |
|---|---|---|---|
| The client has it | 5 | 11 | 623 |
| Its batch is sealed. At the median, 57 of this is travel and deciding | 182 | 413 | 361 |
| The leader appends it | 24 | 93 | 54 |
| The feeding follower has it | 35 | 56 | 617 |
| Its write begins | 67 | 441 | 842 |
| The follower has synced | 188 | 452 | 863 |
| The leader has too | 37 | 159 | 98 |
| It is sent to its shard | 35 | 84 | -24 |
| Matching begins | 54 | 223 | 499 |
| The result is sent | 28 | 152 | 162 |
| The gateway routes it | 58 | 126 | 122 |
| The client hears | 37 | 118 | 1,284 |

The negative time is of batches that the other follower's sync committed.

**Wrong guess:** that the p99 is still a burst's queue at the decider. Waiting for syncs is 45% of it, and 60% at a steady million a second. A write and flush take 160 µs at the median, and each of the two over 900 at its p99.9.
Much of the p99.9 is at the generator, whose threads had 16 turns of 0.5 to 6 ms. Their cause is not known.

## What slow syncs overlap

Of the time by which syncs exceeded twice their median, in a run of `dcbb7902` on a disturbed host. One sync can overlap several kinds. Reads were not traced in it.

| | Calls a second | Mean µs | Share |
|---|---|---|---|
| Shards' logs | 492 | 341 | 38% |
| Snapshots of funds; of settlement | 285; 46 | 294; 346 | 29%; 10% |
| Filling spare segments | 173 | 509 | 20% |
| The archive's syncs, of funds; of shards | 9; 12 | 1,699; 1,370 | 9%; 10% |
| Freeing deleted files, in funds | 8 | 3,045 | 9% |
| None of these | | | 20% |

## Gentle reads and writes

The archiver wrote a mebibyte and then synced it. It, the scrubber and the indexers also read through the page cache, and these machines read ahead by 8 MiB, in requests of up to 4 MiB, on a disk with one queue.
With `PacedIo`, such threads ask for exactly the next 64 KiB before they read it, and wait for each 64 KiB that they write. Pieces get at most half of a thread's time, so a backlog still clears on a disk with a long latency.
`PacedIoTest` shows that nothing is then read ahead, and fails without the change.

Direct writes were not chosen, since they pad the last block, and three members may grow one file of the archive. Direct reads would pass by pages that are cached.

Runs of 20 s at `02bbdd17`, in this order. The host grew quieter throughout, which favours the later run of each pair.

| | Seconds waited for the host's cores | Slow syncs' excess, ms a second | A write's p99.9; a flush's, µs | Result p50 / p99 / p99.9, ms |
|---|---|---|---|---|
| Before | 46 | 83 | 2,991; 3,155 | 1.22 / 5.99 / 10.3 |
| Gentle (kept) | 19 | 30 | 1,117; 1,149 | 1.19 / 3.39 / 8.0 |
| Before | 4.5 | 39 | 1,441; 1,503 | 1.08 / 3.41 / 6.7 |
| Gentle | 0.7 | 22 | 742; 840 | 0.94 / 3.09 / 13.4 |

It was kept because the syncs' tail in the second run is shorter than in the quieter third. **A gain in the results' p99 is not proved.** In the last three runs, 2.4 to 4 ms of the p99.9 was a wait for a matching loop, and the
last had a result of 31 ms. The cause of that is not known, and the earlier trace does not have it.

## Shared memory between processes: a prototype

It was [timed and kept later](shared-memory-links.md).

`0c11f7be` (branch `shared-memory-links`) moves a busy loopback link to two rings of 256 KiB. The socket stays, to wake a reader that sleeps and to tell of the peer's end. A ring is polled for only 20 ms after such a signal, so a cut of the socket
still cuts the link. Clients keep their sockets. Its tests and a jcstress race pass, and so did three small runs of `chaos random`, with 76 faults (seeds 877805358, 771257539 and 403609543).

| At the median, µs | Sockets, the quiet run above | Rings, a disturbed run |
|---|---|---|
| From a gateway to the leader | 29 | 10 |
| From the seal to the client, without the disk | 271 | 222 |
| The whole path | 740 | 718 |

The runs differ in host and commit, and the pair that was to compare them directly was too disturbed to read. So the gain is perhaps 70 µs, a tenth of the median, and none across hosts. That is too little evidence for 450 more lines under every link.
Its effect on processor time was not measured.

## What did not help

Changes in a slot's p50 and p99, in µs. The noise is about 10 and 200.

| | |
|---|---|
| A thread that keeps the disk's core awake, and yields | -3, +152; +6, +94 |
| Sealing every 100 µs during a sync | +25, +222; +35, +71 |
| Sealing early at 2 KiB of requests, and not 6 | -3, -337; -8, -60; +38, +25 |
| Sealing only on a commit, and not on the leader's own sync | +6, -13 |
| Smaller rounds for the decider | +12, -81; -15, +131 |
| Background direct writes put off for 3 to 6 ms, to miss the burst that caused them | 0, +179 |
| Those writes in pieces of 32 KiB | +23, -64 |
| The idle follower gathering 512 KiB, and not 64 | -10, +85 |
| Clients gathering for 25 µs | +11, +353 |

Reno in place of BBR on loopback cost the same in a C program, 5.1 to 5.9 µs a packet against 5.4 to 5.8, and neither held a burst back. The tables from the first two traced commits had Reno. The product does not.

## What is left

- Logs, snapshots and spares are about 1,000 writes a second on the funds log's device. Moving or cutting them up gained nothing, so they must be fewer bytes, or on another device.
- The chores of every 50 ms take a matching loop or a follower about 0.5 ms at once.
- The generator is no faster. It sends at most 256 requests a turn while a turn can read thousands of reports, which may be its lag in `--workload panic`. That was not tested.
