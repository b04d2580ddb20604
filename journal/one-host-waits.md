# Where a request waits on one host

## The problem

At 300,000 a second the median and the p99 should be 0.85 of those of Aeron's echo, which has 0.96 and 2.0 ms. That is 0.82 and 1.7. **Both are missed:** the two runs below had 0.84 and 0.94, and 2.7 and 2.1. Aeron was not run beside them.

Every stage had become slower than in `6e830f02`. These are means around the median in µs, from `bench --stages` on one idle host of 32 cores, in turns:

| | p50 / p99 | Until the seal | Commit | Matching | Reporting |
|---|---|---|---|---|---|
| `6e830f02` | 678 / 2,063; 662 / 2,455 | 231; 230 | 353; 330 | 59; 61 | 46; 46 |
| `b8b6ee63` | 1,027 / 2,611; 853 / 2,373 | 325; 286 | 478; 398 | 109; 90 | 124; 90 |

That tree passed five of the hops through [shared memory](shared-memory-links.md), which was left out. It explains 60 µs or more of the 190. The rest was not found: the JVM's options and the rules for claiming cores are the same.
`b52e2666` has those links on today's tree, and was not timed.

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
By reading, that saves most of a core in each group of three members. It was not timed.

## What stands in the way

- **The median** is about half waiting for the disk. Most of the rest is six hops of about 30 µs, and the turns of the gateway and the sender.
- **The disk's tail** is the cluster's own. At `cf474bdd` it also took 55 MB/s of the archivers' reads, and 50 of writes by archivers, shards, snapshots and spare segments. Only another device ends that.
- **A burst** brings 3,000 requests in a millisecond, and is 5% of them. The sender, the gateway and the decider each take longer than 330 ns for a request, so each adds its queue to the p99.
