# Tables outside the heap, and a straight path behind a backlog

## Problem

After [the first round](flat-tables.md) the leader took 437 ns a request in `time-machines`, against an aim of 330, and nobody had shown a higher rate in a cluster. Three measurements said where to look.

- **A saturated cluster left the straight path.** In its decider's profile the general path had 37% and the straight one 4%. Behind a backlog, cancels go ahead and raise their session's highest number.
  The straight path took only numbers above that one. So any hiccup made every request dearer, and the queue lasted. `time-machines` has no backlog, and could not show it.
- **The lookahead's loads were 29% of the leader,** at about 35 ns a row, where a C program with prefetch instructions takes 6.
- **The rest is instructions.** Stepping the thread through one batch counted 3,600 a request: a quarter in the codecs, and a sixth to a fifth each in the lookahead, the checks, accepting and feedback.

Times marked *idle* are from a 32-core EPYC that ran nothing else. The others are from a Zen 5 at two to six times its cores, where a ratio inside one JVM is good to about 5%, and cache misses weigh more.

## Why the loads were slow

Java has no prefetch instruction, and a plain load stays in the processor's window until its line has come. So only as many misses overlap as that window holds turns of the loop.
A row that is in the cache takes its place too: with four rows of five cached, a group still took two thirds of its time. Nanoseconds for each of 128 random rows of 56 bytes, in 570 MB:

| The loop loads | All cold | A fifth cold |
|---|---|---|
| The directory, the chunk's length, and three words, as 0.5.0 does | 35 | 23 |
| Both ends, from chunks that were looked up beforehand | 27 | 16 |
| The same without the length | 21 | 14 |
| Both ends, by bare addresses | 16 | 9 |
| One word, by bare addresses | 11 | 7 |

## What was kept

Each row is that change alone, as a share of the time before it, by `time-machines default 1000`. Every build printed its parent's digest.

| | Leader | Follower | Matching | Settlement | Commit |
|---|---|---|---|---|---|
| Chunks outside the heap, and each bucket within one cache line | 0.93 | 0.91 | 0.91 | 0.86 | 155bc047 |
| The same, *idle*, three runs | 0.96 | 0.93 | 0.98 | 0.90 | |
| Addresses are worked out for a whole group, a session remembers its block of answers, and a lock without a carry is two additions | 0.94 | 0.99 | 1.01 | 1.00 | 0a5d2e53 |
| A pass for each cache line of a row | 0.92 | 0.94 | 1.02 | 0.91 | ac31effa |
| A key's rights are checked once for each run, and the search for a free id starts from the lookahead's bucket | 0.93 to 1.01 | | | | `FastPath` |
| Every access through a handle is checked | 1.02 | 1.01 | 1.00 | 1.00 | ae82116c |

The third was found by timing the loop itself. An order's row can span three lines, and three loads in one turn took 55 ns a row. Three passes of one load took 18, and two loads in one turn 14. We do not know why.
The same passes gave nothing inside the heap (1.00 and 1.02; the second is on the branch `trial/heap-passes`), which is probably why the first round missed it.

Commit 0a5d2e53 also keeps a request on the straight path if its number is below the highest and has no answer. The general path's share of a saturated decider fell from 37% to 3%. Its gain in rate was not timed alone.

## Against 0.5.0

All *idle*, and **one run each**, so none of it is proved. In `time-machines default 1000`, at ae82116c, the leader took 382 ns against 0.5.0's 538, and a follower 285 against 380. **The leader misses its aim of 330.**

In a cluster, at 0b5ea5c4, which also has other work on the loops and on matching. `bench --ramp --warmup 10 --seconds 15` was stopped before its checks, by `x.py` on the branch `measure/funds-rate`.

| Offered a second | 0.5.0 answered | This build |
|---|---|---|
| `steady`, 1.3 million | 1.14 million, with a p99 of 2.5 s | All, at 1.6 / 5.1 ms |
| `steady`, 2.3 million | 0.75 million | 1.68 million, with one gap of 1.1 s that is not explained |
| `heavy-trading`, 1.1 million | 0.47 million | 0.88 million |
| `one-pair`, 2 million, at a later commit | 1.08 million | 1.28 million, while other tenants took 111 s of processor time |

Two runs at 1.5 and 1.6 million were spoilt by other tenants. At 1.3 million the collector paused the three funds members 20 times in 15 s, for at most 3 ms.

The decider still limits the rate. It takes 595 ns a request at saturation, and we did not find all of the difference from the benchmark. In one disturbed run, checking and accepting were 57% of its working time, feedback 26%,
and the work of each round and batch 1%. Within the first, nothing is over a tenth of the leader: writing the slice is the largest, and then the stakes.

## What leaving the heap takes

The first round had turned this down for three reasons. It had assumed one reserved range for each table. Chunks behind a directory need none, and a directory costs nothing in the loop that matters.

| Worry | Answer |
|---|---|
| Every limit is worked out from the heap | `ChunkPool` counts the tables against the heap's limit. It has the heap collected when both together reach that, and throws the same error if that does not help |
| Memory must be freed while a snapshot's thread may read it | Nobody frees it. Chunks are reused once the collector has found their `Memory` unreachable, and a capture keeps it reachable |
| `MemorySegment` is slow until the optimising compiler has run | Agrona's `UnsafeApi` is used instead, in `kestrel.state` alone. With only the quick compiler, a follower took 0.95 and matching 1.05. `MemorySegment` was not timed |

The launcher already had the option that Agrona needs, and client programs use no tables.

At first other packages got bare addresses, as in C. A wrong one could have changed a balance without any error. A handle now carries how many fields may be read and written, for about 2%. Inside the package the risk remains:
the simulator's first run crashed the JVM, since one caller used a lookahead's methods in another order.

## What it costs at a start

In one *idle* run of `chaos replay-storm --accounts 200000`, the whole build recovered in 6.2 s against 0.5.0's 4.7. **The cause was not found.** These parts were timed in fresh JVMs, before and after this change,
three times each, on the crowded host and without the start-up cache:

| Milliseconds | In the heap | Outside |
|---|---|---|
| Making the first machine, which now loads Agrona | 15 to 18 | 43 to 56 |
| Matching 525,000 requests | 211 to 318 | 218 to 309 |
| Linking `madvise`, once the tables pass 16 MiB | | About 45 |
| For 3 million records: backing the memory; loading; indexing | 150 to 470; 33 to 96; 190 to 340 | 230 to 700; 32 to 98; 125 to 320 |

That explains about a tenth of a second, and perhaps 0.3 for a deep shard. Peak memory was up too: 989 MiB against 923 for funds, 439 against 370 for the deep shard, and 189 against 163 for the others.
The pool keeps 12 MiB warm in each process, beside the heap's margin, which could now be smaller. The rest was not traced.

## What did not help

| Option | |
|---|---|
| Four other ways to read and write varints: unrolled, two bytes at a time, by shifts, and by `Long.compress` | Alone, reading a request took 31 ns, and 31, 39, 33 and 28 with these. Writing took 48, and 48, 44, 48 and 44 |
| Always fetching the table of stakes | 1.02 and 1.07 |
| Groups of 256; varints written four bytes at a time; a chain's filter of two bits; no branches on the side | *Idle*, one run: 0.97; 1.03; 1.01; 1.02, and 1.03 together. The leader took 370 ns without them. `var.py` on `measure/funds-rate` times them |

Open addressing and rows of 64 bytes were not built. A bucket is now one line, as an open-addressed entry would be. By the table above, aligned rows would save about 5 ns each, for a seventh more memory in balances.

## Wrong guesses

- That a loop of loads overlaps all of its misses.
- That fewer instructions in the codec would save their share of its time.
