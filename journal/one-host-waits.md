# Where a request waits on one host

## The problem

At 300,000 a second the median and the p99 should be 0.85 of those of Aeron's echo, which has 0.96 and 2.0 ms. That is 0.82 and 1.7. **Both are missed:** the two runs below had 0.84 and 0.94, and 2.7 and 2.1. Aeron was not run beside them.

Every stage had become slower than in `6e830f02`. These are means around the median in µs, from `bench --stages` on one idle host of 32 cores, in turns:

| | p50 / p99 | Until the seal | Commit | Matching | Reporting |
|---|---|---|---|---|---|
| `6e830f02` | 678 / 2,063; 662 / 2,455 | 231; 230 | 353; 330 | 59; 61 | 46; 46 |
| `b8b6ee63` | 1,027 / 2,611; 853 / 2,373 | 325; 286 | 478; 398 | 109; 90 | 124; 90 |

That tree passed four of the hops through [shared memory](shared-memory-links.md), which was left out.

## Where the unreleased tree's median went

Each tree was run with and without those links (`6fbfc3251` and `dc30fffa5`). These are single runs in µs, with 100,000 accounts in the second group, whose host lost 13 to 27 s to its neighbours.

| | p50 / p99 | Until the seal | Commit | To the shard, and matching | To the client |
|---|---|---|---|---|---|
| A quiet host: `6e830f02` | 588 / 1,724 | 209 | 297 | 52 | 38 |
| `8230a2841` | 741 / 2,361 | 241 | 326 | 57 | 121 |
| 0.6.0 | 712 / 2,004 | 243 | 337 | 73 | 66 |
| A noisy one: `6e830f02`, shared memory | 1,073 / 3,991 | 328 | 542 | 112 | 91 |
| The same, sockets | 1,105 / 2,673 | 344 | 510 | 135 | 124 |
| Today's, shared memory | 939 / 2,649 | 299 | 433 | 56 | 158 |
| The same, sockets | 1,206 / 3,518 | 364 | 526 | 117 | 203 |
| The same, with the serial collector in gateways | 1,127 / 3,281 | 309 | 547 | 94 | 192 |

**Shared memory is worth about 200 µs to today's tree,** which is as much as the whole difference. The older tree's own pair shows only 32, but its first run was disturbed.
On sockets today's tree is 20 to 100 µs behind either older one, which is about what two runs of one build differ by. It is always in the last leg. The older builds relate the clocks in another way, so some of it may belong to the first.

The row on sockets is one of six variants that were drawn in one run. None found that leg's cause:

| | p50 / p90 / p99 | To the client |
|---|---|---|
| As it is | 1,206 / 1,947 / 3,518 | 203 |
| Gateways keep no tail | 1,150 / 1,696 / 2,804 | 185 |
| Both followers poll, and get their entries at once, as in the older trees | 1,173 / 1,704 / 2,774 | 202 |
| Clients gather for 120 µs | 1,168 / 1,783 / 3,659 | 176 |
| Acknowledgements wait for their results | 1,165 / 1,737 / 2,629 | 202 |
| No tail, and the last two | 1,118 / 1,632 / 2,628 | 169 |

The links stay out. They do nothing for a venue on separate machines, and no gain in the p99 is shown.

## The limit

The disk has one queue. A batch waits for the rest of the last commit, and then for its own, so the disk's share is one and a half rounds of two syncs. [Measured alone](shared-memory-links.md#the-disk-is-three-quarters-of-what-is-left) that is 0.3 / 0.5 ms,
and 0.4 / 1.3 beside the cluster's other reads and writes. Six hops over loopback add about 0.1 ms, so the limit is about 0.5 / 1.4.

| Stage, µs | Typical | Slowest 2% | It waits for |
|---|---|---|---|
| Until the seal | 267 | 780 | Two hops, the client's gathering, and the last commit |
| Deciding | 27 | 587 | A burst's queue |
| The commit | 343 | 491 | The follower's last sync, and then both members' |
| To the shard; matching; to the gateway | 32; 29; 29 | 84; 116; 126 | One hop each, and a burst |
| To the client | 115 | 601 | The gateway's routing and its sends, and the sender's own turn |
| **In all: p50, and p99** | **841** | **2,743** | |

This is the variant that was kept, in the second run below. So the median is 1.7 times the limit, and the p99 twice. In the tail no stage is to blame alone, and which is worst changes from sample to sample.

## Drawn variants

Each is on for a sixth of the slots of 200 ms, in one run of 36 s with 200,000 accounts. The two runs were on different hosts. Without helpers the median cannot change, so that row shows the noise: about 35 µs, and over 500 at the p99.

| p50 / p90 / p99, µs | `d6623c782` | `0f3a03e8d` |
|---|---|---|
| As it was | 966 / 1,476 / 3,505 | 849 / 1,623 / 4,926 |
| No helpers for busy shards | 930 / 1,393 / 3,217 | |
| The leader writes after it has sent | 978 / 1,444 / 2,770 | |
| The follower answers after it has fed the shards | 973 / 1,443 / 2,525 | |
| Loops pause for 2 µs between polls | | 829 / 1,265 / 2,732 |
| **The follower that feeds no shard gets its entries every 1.5 ms** (kept, at 2) | 938 / 1,380 / 2,056 | 841 / 1,364 / 2,743 |
| That, and both changes of order | 939 / 1,357 / 2,295 | |
| That, and pauses of 6 µs | | 848 / 1,261 / 3,953 |
| That, and acknowledgements wait for their results | | 840 / 1,325 / 3,074 |
| That, and clients gather for 120 µs | | 817 / 1,258 / 2,768 |

**No gain in latency is proved.** The kept one was ahead in all six figures, and that follower gets a third of the packets in the simulator (`PathCostTest`). It is up to 2 ms further behind in an election.

**Wrong guess:** that loops which hammer `epoll_wait` slow the other thread of their physical core. Pausing changed nothing beyond the noise.

## Processor time

The follower that feeds no shard used enough of a core to claim one, and then polled for entries that nobody waited for. Now a process polls only while it leads, or a gateway or an awaited shard follows it.
That saves 0.85 of a core against `6e830f02`, which polled in all three.

**A whole run of `bench` takes 11% more processor time than on 0.6.0, but the traffic does not.** One run each on the quiet host above, by the kernel's count for every thread:

| | Before the traffic, s | During it, cores |
|---|---|---|
| 0.6.0 | 199 | 13.7 |
| `6e830f02` | 209 | 14.3 |
| `8230a2841` | 228 | 13.9 |

Ten of those cores poll. On a crowded host a gateway's optimising compiler took 14 s in its first minute, and 6.4 with the serial collector and the usual thresholds. For two gateways that would be half of the difference before the traffic. Both settings are for [crowds](crowds.md), and stay. The closing checks were not compared.

## What stands in the way

- **The median** is about half waiting for the disk. Most of the rest is six hops of about 30 µs, and the turns of the gateway and the sender.
- **The disk's tail** is the cluster's own. At `cf474bdd` it also took 55 MB/s of the archivers' reads, and 50 of writes by archivers, shards, snapshots and spare segments. Only another device ends that.
- **A burst** brings 3,000 requests in a millisecond, and is 5% of them. The sender, the gateway and the decider each take longer than 330 ns for a request, so each adds its queue to the p99.
