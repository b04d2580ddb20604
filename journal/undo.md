# Undo

A leader changes its state before the batch commits. When such a batch was dropped, the member loaded its snapshot and replayed: 3 to 7 s at 2 million accounts,
during which the group had no member to spare. That made every wrong election dear, and so kept the failure timeout long.

## Options

| Option | Cost when calm | Why not |
|---|---|---|
| A second machine that applies only commits | Twice the memory, and another core | After one use the spare must be copied again, which takes as long as the reload |
| Deciding on an overlay, applied at the commit | A second lookup for every read | Every table's reads would have to know of it |
| The inverse of each logged change | None | The log lacks what an ended order held, and each of 70 kinds of change would need an inverse that stays right |
| Copy on write, by the system | A fault for each page, and the tables use pages of 2 MiB | A batch of 300 requests touches hundreds of them |
| **The tables record what each write replaces** | Two stores for a word, and a copy for a row | Chosen. No rule of funds knows of it |

Only the last was built. The others fail by arithmetic.

Inserts, removals and splits of buckets are recorded as events, and the index is made right again and not put back, since no snapshot holds it.
State outside the tables had to be found by reading: counts by shard, the index of receipts, the venue, payouts, two caches and the order log's timers.

**When to undo.** The plan was to undo at the step down, and to apply the surviving entries again. Waiting for the cut is less work: a hand-over undoes nothing,
a leader that is elected again undoes nothing, and no vote waits for an undo.

**The bound.** A leader that is cut off from its followers still hears the gateways. At `undo_bytes` it stops deciding, and requests wait in its queue. Refusing them at once would have been simpler,
but a follower's slow sync at a million requests a second would then refuse orders that used to go through. A full queue is still refused, as ever, and refusals are bounded by the clients' windows.

## What it gains

`chaos wrong-elections` at 300,000 a second and 2 million accounts, on an idle host of 32 cores, one run of 20 s. It deposed 191 leaders, and the checker found nothing.

| | Median | Longest |
|---|---|---|
| From the end of its pause until a deposed leader could lead again | 4.7 ms | 15.1 ms |
| The undo itself, 187 times | 0.15 ms | 3.5 ms |
| The reload, before | | 3 to 7 s |

## What it costs

A plain request makes about nine records, of some 200 bytes together: 6.3 words, 0.9 inserts or removals, and the rest rows. At one store a cycle they would take about 10 ns.

`verify/bench/time-machines default 50,300`, in nanoseconds of the leader's thread for a request, on the idle host, three runs:

| Batches of | Before | With undo | Ratio |
|---|---|---|---|
| 50 | 459, 473, 475 | 533, 518, 537 | 1.15, 1.10, 1.14 |
| 300 | 386, 405, 392 | 456, 452, 450 | 1.18, 1.12, 1.15 |

Followers and shards only test a field, and their ratios were 1.00 to 1.04. At the peak of 300,000 a second the cost is 2% of one core. It does lower the highest rate of a partition, which that thread limits.

| Tried | Result |
|---|---|
| Skipping a row that the entry has just saved or inserted, and saving one word where only one changes | Kept, and in the figures above. By itself it gained about a point on a busy host, which is within that host's noise |
| A record that stays in one block of 16 KiB | Nothing. I had expected the cache to be the cost |
| Copying rows with no loop | Nothing |
| `copyMemory` for rows | 5 to 8 points worse |

One run on the idle host had six builds take turns (commit `2c1beda4`), with batches of 150:

| Build | ns | Ratio |
|---|---|---|
| Not recording | 424 | |
| As it is | 482 | 1.13 |
| Words left out, which is wrong | 466 | 1.09 |
| Rows left out, which is wrong | 447 | 1.05 |
| A straight path for rows of four fields | 462 | 1.09 |
| Balances saved by the word, and not by the row | 462 | 1.09 |

So rows are most of the cost. The last two are worth three more runs. They are not taken yet, since the follower, which runs none of this code, differed between these builds by up to 14%.

Counts and answers have since become [cheaper to undo](one-partition.md#what-was-built), which leaves 7%.

## Hand-overs

`chaos hand-overs` on the same host had gaps of 12.5 to 19.9 ms in six hand-overs. Traces gave these milliseconds from the old leader's last batch:

| | To a member that has led, three times | To one that has not, twice |
|---|---|---|
| The successor is told to stand | 0.7 to 6.1 | 0.3, 6.0 |
| It is elected | 3.6 to 9.3 | 4.1, 14.3 |
| It decides | 5.6 to 11.4 | 8.4, 64.2 |
| The first resent request arrives | 7.3 to 13.7 | 14.0, 71.1 |
| That has committed | 18.3 to 20.5 | 29.1, 94.5 |

The floor is a vote's sync, a resend and a commit: about 3 ms there. The waits of 6 ms were for a follower that syncs at leisure, so the old leader now waits only until it has sent its log.
Applying eagerly during the vote was not built, since that step took a millisecond or less in four of the five. Two things are not explained: the 48 ms that the first successor took to apply its log, and 4 to 11 ms
from the first resent request to its batch.

## What the tests found

`WrongElectionsTest` found no fault in undo, but [one in hand-overs](bugs/slow-disk-kept-the-lead-after-bad-links.md). Its first fix changed nothing, and the test passed only because other changes had moved the seed's story. Running the fix on the failing commit showed that.
