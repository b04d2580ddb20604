# Stalls near saturation, and a crash

Times marked *idle* are from a 32-core EPYC that ran nothing else. The rest are from a host at one to four times its cores, where only ratios inside one process count.

## Ordinary takers were paced

**The problem.** At 800,000 requests a second and no fault, 0.5.0 had gaps of 98 and 914 ms. At 1.1 million its p99 was 1,329, 527 and 9 ms, and with `Sweeps` switched off 5, 11 and 17.

**What the estimate does.** Counters in a leader, at 200,000 to 470,000 orders and replaces a second, showed a reach of 2 to 5 times the real trades. In some seconds over half of it came from orders that
were priced on their own side of the book. The likely cause: the sample catches a `gtc` taker that is still on its way, which then stands for hundreds of resting orders on the wrong side for 200 ms. Every ordinary quote
"crosses" those, and each was counted anew. No window filled in that run, so the link to the stalls is an inference.

| Option | |
|---|---|
| Scale each key's estimates by its real trades | Not built. A key could lower its ratio with orders that trade nothing, and then send thirty sweeps in one message |
| Count no taker of under 64 lots | Not built. One message of such orders makes 262,000 trades |
| **A book's takers together count for no more than it holds within their prices** | Kept. It is still an upper bound, so other keys lose nothing. A `fok` is not capped, since a failing one leaves the book as it was |

**Its gain is not shown.** Three runs each of `bench --workload steady --rate 900000`, before and after, were spoilt: other tenants took 32 to 163 s of processor time in each. Neither commit held the rate, and they answered
763,000 to 859,000 and 748,000 to 842,000 a second. No window was ever full, before the change either, so that overload was not the pacing's doing. Only `SweepsTest` shows the change at work.

## A backlog slowed the decider

Behind a backlog, the decider decoded every queued message a second time to find cancels that could go first (10% of its time), and looked each request up in a hash set of those that had (12%).

| Change | Share of the decider's samples, behind a backlog |
|---|---|
| The numbers of early cancels are a queue, since their messages come in the same order | 12% before, 0.6% after |
| The loop finds them, as it already decodes each message to weigh it, and passes on only those. They are decided in prefetched groups | 10% before, 0.3% after. It adds 0.9% to the loop |

The figures before are from steady traffic, and those after from `panic`, including its start. The rate at saturation was not timed on an idle machine. With that path switched off, 0.5.0's had risen by 15 and 25%.

## A crash

`bench --workload panic --warmup 14 --seconds 11` has waves of 125,000 trades. A wave is about 5 MB of results, and the decider needs 150 to 250 ms for it. An entry of 4,096 trades cannot be divided, and takes 3 to 5 ms.
Three changes were built, and switched by a variable in one commit (`f01b85c7`):

- **Wait.** With a short queue, results yield to requests until they are 600 ms old, and not 200.
- **Apart.** Requests get a round and a batch of their own before a long entry, and only one such entry is with the machine at a time.
- **Wider.** A key may have 100,000 possible trades on their way to each shard and 400,000 in all, and not 100,000 in all.

One *idle* run each, with no refusal or violation. Times in ms:

| Changes | Result p50 / p99 | Cancels' p99 | At the p99: deciding, committing, matching, reporting |
|---|---|---|---|
| None, while other tenants took 30 s of processor time | 607 / 1,386 | 1,382 | 1,396, 6, 1, 1 |
| All, likewise | 148 / 725 | 723 | 721, 9, 3, 2 |
| Wider | 12.8 / 85 | 84 | 64, 9, 2, 10 |
| Wider, wait | 5.0 / 65 | 62 | 37, 6, 18, 2 |
| Wait, apart | 3.0 / 63 | 60 | 33, 4, 12, 6 |
| All | 5.5 / 293 | 291 | 282, 8, 1, 0 |

**Only *wait* was kept,** on the evidence of one pair of runs. It was not timed without the other two. *Wider* weakens what protects other keys, and showed no gain. *Apart* leaves the decider idle between rounds, and had both the best run and the worst undisturbed one. Both are in `2cf6790b`.
With all three, `chaos giant-sweep` had waits of 60, 88 and 50 ms on another shard, the same shard and a read, against 46, 90 and 36, in the two disturbed runs.

The build that was kept had three runs at `ac78996d`. The result's p99 was 345, 58 and 56 ms, and the cancels' 344, 56 and 52, while other tenants took 73, 25 and 8 s of processor time.
0.5.0 cannot run this workload, so there is nothing to compare them with.

**The target, 30 ms and 10 for cancels, was missed.** What stood in its way:

- The decider is nearly full during the crash, so any hiccup makes a queue. Past 512 KiB that counts as a flood, results get two to six times the requests' share, and the queue lasts. That probably explains the run at 293 ms. Cheaper trades in funds come first.
- The busiest pair has a fifth of the requests, and they wait on their shard behind its 20,000 trades. Smaller entries would need a new rule.
- A connection's results are in one stream, so a quiet pair's wait behind a wave's fills. The sender itself was 6 to 42 ms late at the p99.

**A wrong start.** The workload first had accounts bid on pairs that they did not hold. Each fill then opened a balance, which took 16% of the decider.

## The crash, a second time

Three changes, again switched in one commit (`c11dded7`, on the branch `measure/crash-rounds`):

- **Merged.** A taker's successive fills at one price are one change in funds. The records' format is the same, so nothing changes for a follower or an old log.
- **Apart.** Waiting requests are sealed before an entry of over 16 KiB is decoded, and nothing is queued behind such a round until requests can use their share. So a request waits for one long entry, and not for several.
  Also, only a queue that stays over 512 KiB for half a second counts as a flood, so one hiccup no longer hands the decider to the results.
- **Shared.** A key's small takers may use the window of its large ones. A wave has up to 160,000 trades, in orders that each count as small, and their window held 100,000. Unlike *wider*, this leaves a key's total as it was.

One run a row, while other tenants took 1 to 7 s of processor time, with no refusal or violation. Times in ms:

| Changes | Result p50 / p99 / p99.9 | Cancels' p99 | Longest gap | At the p99: deciding, committing, matching, reporting | Send lag's p99 |
|---|---|---|---|---|---|
| None | 1.9 / 63 / 118 | 61 | 122 | 14, 4, 24, 6 | 41 |
| Merged, shared | 1.3 / 57 / 93 | 54 | 130 | 14, 3, 30, 11 | 28 |
| Merged, apart | 1.7 / 62 / 96 | 59 | 127 | 11, 1, 34, 10 | 33 |
| All | 1.0 / 41 / 72 | 39 | 87 | 2, 1, 26, 10 | 11 |
| All | 1.3 / 52 / 82 | 50 | 115 | 5, 1, 33, 16 | 28 |

All three were kept. Neither *apart* nor *shared* gained much without the other, probably since each leaves the other's wait. The send lag varied as much as the results did, so the fall in deciding is the better evidence.
*Merged* was timed alone only in `time-machines crash`, on a crowded host: while the selling lasts, feedback took 0.84 of its time, the leader 0.90 and a follower 0.97, each good to 5 or 10%.

After those runs, *apart* was turned off in a flood and on a slow link, and a `fok` was kept to its own window. On a host at seven times its cores, one run with all three had a queue of 8 MB, and one without under 1 MB.
Their effect at saturation, and on `chaos giant-sweep`, was not timed.

**The target is still missed, and funds is not the largest part.** A request at the p99 spends 26 to 33 ms in matching and 10 to 16 ms in reporting, and the sender is 11 to 28 ms late.
The busiest pair has a fifth of the requests and some 20,000 trades of a wave. Its cancels keep their place behind those, which take 10 ms at the 0.5 µs each that a crowded host measured.

So a sweep now fetches its makers ahead, through several levels' queues at once (now [`UpcomingOrders`](quick-uncross.md#the-whole-venue-and-its-floor)). One shard alone, on a crowded host and with a cold cache, wrote the same bytes with it. It was not timed in a cluster.

| A market sell against bids at 300 prices | Median ns a trade: without, with | Pairs of runs that it won |
|---|---|---|
| 1,000 of 15,000 | 653, 518 | 6 of 6 |
| 4,000 of 300,000 | 551, 480 | 9 of 15 |

The first three pairs on the large book showed no gain, and it was nearly dropped. Its levels are so long that only a few queues can be walked together. Fetching 256 makers at a time was no better.

### A wave, thread by thread

Three runs with probes, on a quiet 32-core machine, had a p99 of 31, 31 and 33 ms, against a goal of 20. The probes are in branch `measure/hard-cases`. A wave is about 125,000 trades, or 3.3 MB of results.

| Thread | Busy, ms | Done after, ms |
|---|---|---|
| The busiest pair's shard, at about 0.6 µs a trade | | 28 to 32 |
| Each of two gateways, routing reports | 18 to 24 | 32 to 41 |
| The client's five threads together | 54 to 58 | 36 to 44 |
| Deciding in funds, which no result waits for | 91 to 104 | 139 to 173 |

So the hot shard alone takes longer than the goal, and a gateway's one loop nearly does. Both would have to be about twice as quick.

**Tried, and no better:** a gateway that serves the shard with the smallest backlog first. Alternating by the second in one run, 1,999 results of a wave took over 20 ms with it, and 1,657 without. A crowded host had shown the opposite.

Dividing an entry between funds' batches was not built. A batch would have to log a place within an entry, and reads and the audit take funds to be between entries.

Half of feedback's time in a crash is its loads: 23% rows, 12% buckets, 6% credits and 4% stakes. The ledger's postings fetch the same two balances again, some milliseconds later.
