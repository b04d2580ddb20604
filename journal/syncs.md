# The tail of a sync

## The problem

Once the leader [took a burst as fast as it came](funds-threads.md), two thirds of the p99 at 300,000 a second was between sealing a batch and feeding it to a
shard. With snapshots off, that part fell from 2.7 to between 1.3 and 1.9 ms. Figures are single runs of 12 to 15 s on idle 32-core Zen 3 virtual machines, whose one
disk has one queue.

## What it was not

The first guess was the snapshots' bytes, or the discards when an old one is freed. A C program synced two files in step, beside one kind of other work at a time:

| Beside it | p50 / p99 of a write and sync, µs |
|---|---|
| Nothing; with one file only; with `O_DSYNC` | 188 / 344; 141 / 262; 186 / 332 |
| 64 KiB appended every 2 ms; written over old blocks; into `fallocate`d ones | 175 / 435; 184 / 377; 185 / 422 |
| 1 MiB freed every 25 ms | 185 / 414 |

None came near the cluster's tail, and a build that never freed a snapshot was no better (p99 3.6 ms against 3.0). So recycling snapshot files was not built.

## What it was

Timing the two calls apart showed a write's p99 at 0.25 ms and a flush's at 0.75 to 1.2. A flush passes through a kernel thread on the core that takes the disk's
interrupts. That thread had waited for its core for half as long as it had run, behind the snapshots' threads, which the claiming of cores had herded onto the
unclaimed ones. Processes now find that core in `/proc/softirqs` and keep off it (`e2adac3`).

| | Flush p99, µs | Result p50 / p99, ms |
|---|---|---|
| Before | 1,113 to 1,238 | 1.29 / 4.20 |
| Off the disk's core (kept) | 523 to 552 | 1.25 / 3.32 |
| And sealing only once two members have synced | 431 to 470 | 1.18 / 2.90 |
| The same, with a writer that spins between syncs | 513 to 568 | 1.18 / 3.35 |
| The same, with no early batch in a burst | 494 to 539 | 1.19 / 3.01 |
| A spinning writer, and batches 100 µs apart | 588 to 607 | 1.23 / 3.16 |

The last four are within the noise of the second, and were not kept. What one takes from committing, it adds to the wait for a seal.

## The third member

A commit needs two syncs, and on a shared disk the third only queues ahead of them. Where all members share a host and few processes match, one follower now feeds
every shard, and the other syncs every 4 ms (`09e67fb`). It syncs at once again as soon as a shard turns to it. Committing at the median fell from 695 to 630 µs and from 625 to 589, and
the disk has a third fewer syncs. The p99 did not clearly move: 4.3 to 3.9 ms in one pair of runs, and 2.7 to 3.1 in the other.

## Forty matching processes

| `venue` | Cores in use | Result p50 / p99, ms |
|---|---|---|
| `cb4fad6` | 21.3 | 3.2 / 13.2 |
| With all of the above | 21.4 | 2.4 / 9.9 |
| Shards poll only when nearly saturated, and writers keep their cores (kept, `a288ad7`) | 18.7 | 1.8 / 4.8 |
| The same, with batches 700 µs apart | 17.7 | 1.7 / 4.5 |

A dozen shards that were a third busy had each claimed a core and polled. The host then looked full, and the log writers gave theirs back. The first two runs also waited
longer for the physical cores (43 and 27 s, against 6 and 1), which may be cause or effect.

## Writers on the disk's core

A trace of every hop showed that waiting for syncs was still half of the median: a batch waits for the sync before it, and then for its own. A sync wakes cores four times,
and a virtual core that has halted is slow to wake. The C program, with two files and 12 KiB:

| | p50 / p99 of a write and sync, µs |
|---|---|
| Each writer on a core of its own | 294 / 430 |
| The disk's core kept awake by a thread of idle priority | 233 / 366 |
| The writers' cores too | 180 / 316 |
| Both writers on the disk's core | 194 / 317 |

In the cluster, at 300,000 a second, one run each on one machine:

| | Sync p50 / p99, µs | Result p50 / p99, ms | Cores in use |
|---|---|---|---|
| Each writer on a core of its own (0.3.0) | 313 / 1,009 | 1.23 / 4.07 | 11.3 |
| Writers on the disk's core (kept) | 223 / 517 | 0.95 / 2.19 | 11.2 |
| The same, and that core kept awake (`1bdf435b`) | 351 / 3,122 | 2.11 / 6.40 | 11.2 |
| Cores of their own, and all four kept awake | 188 / 405 | 0.79 / 2.32 | 14.8 |

**Wrong guess:** that a thread of idle priority gives way at once. Beside threads that wake thousands of times a second it is still owed a slice now and then, and takes it whole.
The last row has the best median, but pays 3.6 cores for no better p99.
