# The way through the order log

## The problem

With several partitions a result took 3.5 times the floor's median on small machines. The order log has also come to hold whole batches, which had never been timed.
This records what the way consists of, and five trials on one host. [The cadence of batches](batch-cadence.md) goes on from here.

## The count

| Hop | To | Packets for one batch | Then waits for |
|---|---|---|---|
| 1, 2 | The gateway, and the partition's leader | Shared by many requests | The seal, which waits for the last batch's sync |
| 3 | Its followers | 2 appends, 2 notices of the leader's sync, 2 answers | The later of the leader's and a follower's sync |
| 4 | The order log's leader | 1 | Nothing |
| 5 | Its followers | 6 as in hop 3, and a receipt | Any sync under way, and then the later of two |
| 6, 7, 8 | The shard, the gateway, the client | 1 for each process that has a slice, or a report | Matching |

That is eight hops and two commits in a row, where one partition has six and one. Followers already commit without being told, so this shape has no hop to spare.

## Five trials in one run

`361af7a2` draws a variant for each 200 ms, on all processes at once, and counts writes to sockets and syncs (`verify/order-trials` there). This is one run of 37 s on a host of 32 cores,
with three partitions at 300,000 a second. Twelve members shared one disk, so each synced only 600 to 900 times a second, and an acknowledgement took 4.0 ms at the median. The p99 was 37 to 290 ms, and tells no variant from another.

| Variant | Result's median, ms | The order leader's writes a second | Its log, MB/s |
|---|---|---|---|
| As it was | 7.6 | 8,200 | 8 |
| Without the copies of whole batches, which fails the audit | 7.9 | 8,400 | 4 |
| Without prompt receipts | 7.8 | 6,300 | 9 |
| Appending only while the leader's disk is free | 8.2 | 4,300 | 8 |
| Ordering batches before they commit, which is unsafe | 4.3 | 14,100 | 9 |
| The same, but committing an entry only once its batch has | 5.4 | 14,500 | 9 |

Two runs on a crowded host agreed. There the unsafe overlap took 24 and 34% off the median, and the one that waits 16%.

- **Whole batches double the log's bytes, and cost no time** at this rate. They stay.
- **Receipts** were a quarter of the order leader's writes, and left ahead of its appends. They now follow them, and go at most once a millisecond. Commits were no more frequent than that in this run, so the limit's gain is not shown.
- **Appending in step with the disk** halves the leader's packets and gained nothing here. It may on paced links, which one host does not have. Not kept.
- **Overlapping the two commits is the only gain: 29% of the median,** where syncs dominate. It saves no hop, and costs the order leader three quarters more packets.

## Why the overlap is not built

The trial has only the fast path. An entry whose batch has yet to commit holds up every later entry, so:

- Each result waits for the slowest partition's commit, which is what the order log was built to end. On one host all are equally slow, so the trial does not show that cost.
- If the partition drops the batch, or falls silent, the entry must go, and a leader cannot take an entry back within its term. Each failover of a partition would need one of the order log too.
- A new leader of the order log could not tell whether its last entries had committed without asking their partitions. If one is away, nothing trades.

On small machines, a prototype with a single commit [gained 14% with three partitions and nothing with ten](partitions.md#why-a), since hops and packets cost more there than syncs. That bounds the overlap's gain where several partitions are used.
The way to save two hops as well is that prototype's: the order log's commit is the only one. It makes every partition's election depend on the order log, and changes restores and the standby.
