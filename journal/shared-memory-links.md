# Shared memory between a host's processes, and loops that stay awake

The loops are in the product. The links are in commit `6e830f02`, and [were left out](unreleased-work.md).

## The problem

At 300,000 a second the median and the p99 should be 0.7 of Aeron's, and were level with them. [The trace](hops-and-the-disk.md) put 320 of the median's 740 µs in hops, and left a prototype of shared memory whose gain was unproved.

Runs are on idle 32-core EPYC virtual machines, which differ, so only figures from one table compare. The tracer is on branches `trace-rings-1` to `-4` (`4c4bfd5c`, `7d3d3aad`, `555e676e`, `06a892a9`).
A *drawn* change is on or off for each 200 ms of one run. Its noise is about 15 µs at the median and 150 at the p99.

## Why the prototype gained so little

In a profile with it, 45% of the feeding follower's work was still `sendto`. It was waking matching loops. A loop slept after 0.4 ms, which a slow sync outlasts, and took a core only when it was 30% busy, which a leaner one need not be.
Now a loop polls for 5 ms, and takes a core from 12% while more than eight are idle.

Mean µs of each step at `4c4bfd5c`, in one checked run each. A *burst* row is of the requests in the last 0.4 ms of a burst.

| | p50 / p99 / p99.9 | | To the seal | Append | Follower has it | Both have synced | Sent to the shard | Matching begins | Result sent | Gateway | Client |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 913 / 2,915 / 6,391 | Median | 279 | 28 | 43 | 313 | 48 | 63 | 38 | 72 | 43 |
| | | Burst | 311 | 208 | 38 | 491 | 75 | 167 | 138 | 128 | 141 |
| Shared memory, and awake | 748 / 2,055 / 4,427 | Median | 229 | 13 | 19 | 321 | 31 | 36 | 31 | 40 | 38 |
| | | Burst | 317 | 149 | 26 | 480 | 33 | 144 | 109 | 93 | 120 |

Shared memory by itself, with loops that stay awake either way, at `06a892a9`. Unchecked runs of 16 s in this order, each of the half of its time in which the log writers polled. The host disturbed the first.

| p50 / p99, µs | | | |
|---|---|---|---|
| Sockets | 1,048 / 2,697 | 723 / 1,679 | 762 / 1,759 |
| Shared memory | 590 / 1,552 | 667 / 2,202 | 696 / 1,988 |

**So it takes about 60 µs off the median, and no gain in the p99 is shown.** That was worse in two pairs of three, for no known reason. It was kept for the median and for 5% of the processor time.
The rest of the first table's gain is probably that of staying awake, which was not timed alone. The target for the p99, about 1.5 ms, is missed.

In the same runs, writers that poll lowered the median by 14, 45, 61, 63, 44 and 51 µs. A leader's kill made a gap of 21.6 ms with sockets and 27.6 with shared memory, in one run each; in the second the generator stalled for 15.
Forty shards were back in 5.4 s, against 4.4 for 0.5.0 on another host. Both had no violation.

**What it costs.** 512 KiB for each busy link, about 600 lines, and more polling cores at low rates on an idle host. It gains nothing across hosts. A proxy or `netem` on loopback no longer delays each frame of a busy link, though a cut still cuts it.
The prototype went on reading a ring after a cut for as long as it never ran empty. Now it reads only what had come by the end of its lease.

## The disk is three quarters of what is left

`verify/bench/disk.c` at `3066f950` (branch `trace-disk`) syncs 8 KiB on two files in step. It gives the wait from a random instant until both have synced the next batch: p50 / p99 in µs, in two runs.

| The writers | | |
|---|---|---|
| On the disk's core, as today | 273 / 431 | 307 / 559 |
| The same, and that core kept awake; with `O_DSYNC` | 254 / 410; 292 / 456 | 293 / 551; 339 / 572 |
| On cores of their own; with all three kept awake | 422 / 715; 324 / 514 | 485 / 790; 389 / 622 |
| The same, polling Linux AIO; with the disk's core awake | 388 / 654; 289 / 493 | 358 / 598; 295 / 502 |
| As today, beside the cluster's 110 MB/s of other reads and appends, in trains of 64 KiB | 445 / 1,289 | 366 / 1,425 |
| Only the appends; as overwrites; only the reads | 390 / 1,002; 357 / 786; 334 / 688 | 356 / 1,401; 352 / 757; 339 / 684 |
| All, with a rest after each piece; in pieces of 16 KiB | 326 / 612; 401 / 823 | 415 / 903; 612 / 1,335 |

So no other way to sync is worth having, and the floor with the other work is about 0.4 / 1.3 ms before any hop or decision.

**Wrong guess:** that the rests would halve the cluster's tail too. They were built (`ca68fc5b`), drawn, and taken out again. The cluster's threads probably rest enough already, while they compress and verify.
What counts is the amount: about 2,000 pieces a second, of which the archivers' reads are half, at 60 MB/s for 16 MB/s of logs. With all such work held back for 200 ms and then doubled, the median was 728 and 913.

## Drawn, and not kept

Changes in µs.

| | p50 | p99 | Late in a burst |
|---|---|---|---|
| Rests for archivers, indexers, snapshots and spares | -12 | -38 | +33 |
| Rests for the shards' log writers | 0 | -54 | +25 |
| Sealing only on a commit | -12; -5 | -24; +299 | +24; +2 |
| Never sealing a small batch during a slow sync | -9 | -129 | +77 |
| Sealing early at 2 KiB | -29 | Too noisy | +178 |
| Matching sends its results after every 1.5 KiB | +27 | +37 | -44 |

## Kept, and not timed alone

These help across hosts too.

- **Chores.** A matching process did the upkeep of all its logs in one turn, twenty times a second, and funds counted the cluster's heaps afresh as often. A process that polls now spreads them over the tick, and funds counts only after a change.
  Turns of over 0.5 ms fell from 14 a second to under 1 in each matching process, and from 6 to 0.5 in the feeding follower. Cheaper tables came in between those two runs, and have a share in that.
- **Garbage.** Netty made an object for each read and write in all processes but gateways and crowds of shards, and a leader made four for each round. On a crowded host the leader collected four times in 10 s, for 1.2 ms or more each.
  What is left, about 2 MB/s, is spread over the watch for sick machines, `/proc` and the chores. Collections of 2 to 4 ms are still much of the p99.9. A larger young generation would make them rarer, but takes memory in every process.

## Processor time

At 600,000 a second without polling, in unchecked runs of 20 s at `06a892a9`, the cluster took 7.14 cores with sockets and 6.78 with shared memory. 0.5.0 took 7.3 to 7.5 on another host, so **the target of 0.65 is missed by far**.
The loops are half of that: funds 1.2, matching 1.1 with its books, and gateways 1.0. Archives and the index of orders take about 0.5. Two changes were drawn in those runs:

| | Cores | p50, µs | p99, µs | |
|---|---|---|---|---|
| The leader sleeps through small messages until its next round (`b97e2327`) | +0.03; +0.04 | +51; -17 | +176; -279 | Taken out |
| `BatchPacer` keeps batches 1 ms apart, and not 0.6 | -0.46; -0.50 | +234; +255 | -111; -78 | Not taken: 7% of the time for 11% of the median |

**Wrong guess:** that waking the leader for each packet cost half a core. Its timers and workers may wake it so often that few signals were left to save.

At saturation on a crowded host, the leader's loop took 0.66 of the decider's time, and a gateway 0.5. So neither limits the rate. Nearly a third of that loop's time decodes feedback.

## The generator

It sent 256 requests a turn however many thousand reports the turn had read, and made a wave of cancels only when it fell due. Now a turn may send one more request for each report, a wave is made ahead, and no clock is read for a fill that is not timed.
The gain was not timed alone, and in `--workload panic` reading a wave's fills still takes a sender tens of milliseconds. It is no faster for each request: a profile is flat but for the client's slots, which miss the cache for about a fifth of its time.
More threads would divide the sweeps, and so change the traffic.
