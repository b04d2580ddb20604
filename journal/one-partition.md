# One partition at 1.5 million a second

**The target, 1.5 million a second within a p99 of 10 ms, is missed.** The stages described here raised what a saturated partition answers by 18%, from 1.09 to 1.29 million a second
(one run each, on one idle host of 32 virtual cores, with 2 million accounts). That host was slower than the one on which the build before had answered 1.33 million. Offered 1.5 million in a later run, one partition answered them all, with nothing to spare:
the median was 91 ms and the p99 228, nearly all of it in the leader's queue. The deciding thread is still the limit.

## The roofline

| For the deciding thread | ns a request |
|---|---|
| What 1.5 million a second leaves it; with a fifth to spare | 667; 530 |
| What a burst leaves it: 15,000 requests come in 1 ms, the 12,000th must be answered in 10 ms, and the rest of its way takes 5 | About 450 |
| Memory: about four lines that are not in the cache, with ten misses under way at once (estimated) | 40 |
| Instructions: 3,700 as compiled, at three a cycle; the 700 that the work needs ([estimated](flat-tables.md#roofline)) | 390; 67 |
| Alone, in `time-machines` | 475 to 750, by the host |
| In the saturated cluster, before; after | 890; 760 |

Instructions were counted by stepping the thread through ten batches, and naming each address by the compiler's records of inlining. In a later count of 4,000, **a sixth were spills to the stack, and about another sixth tests for null and their jumps.**
Production turns the compiler's traps off, so every step from one object to the next is tested, and every rare call makes the common path save its registers. Ending an order takes over 500 instructions, of which about 60 are its own logic.

## Why the cluster costs more than the rig

`time-machines` can now add a loaded cluster's conditions one at a time. These are ratios to the first row, in batches of 300, before any change on this page.

| Condition, with those above it | Timing host, twice | Crowded host |
|---|---|---|
| The open orders of 1.5 million a second | 1.03, 1.00 | 1.05 |
| Messages of at most 16 requests | 1.11, 1.10 | 1.06 |
| 20 batches that could be undone, in place of 4 | 1.08, 1.09 | 1.04 |
| A snapshot that has swept nothing yet | 1.45, 1.40 | 1.37 |

So a larger undo log costs nothing, and more orders hardly anything. Both had been guessed. The second run on the timing host had 31 other busy threads and was no slower, but that host was losing time to its neighbours in both, so it does not clear a busy sibling.
A real snapshot sweeps the small tables at once, and runs only part of the time. Profiles of saturated clusters give the rest:

| Share of the deciding thread | % |
|---|---|
| Saving rows for a snapshot, much of it the miss on each row's mark | 7 to 8 |
| The first use of a new order's row, which nothing had fetched | 5 to 6 |
| Behind a backlog: cancels that go ahead by the general path, and looking up each number's answer | 5 to 6 |
| Market orders and takers in a deep book, by the general path | 5 |

## What was built

**Stages.** Requests are decoded and *screened*, which is every check that needs no table, then decided, then encoded for their shards. The first and last are `SideTasks`, which a spare thread takes if it is there, and otherwise the machine itself.
A follower that is 512 KiB behind, or has just been elected, has its batches decoded in the same way. The machine waits only for a task that has begun, and the groups are the same either way, so the bytes are too: `time-machines` prints one digest for all the builds below.
The simulator runs none, some or all of the waiting tasks at each offer.

Ratios to the build before, with the first three conditions above. The host was crowded: the same build differs from itself by 2%, and rows with a spare thread, timed at real-time priority, by about 10%.

| Each with those above it | Leader | Deciding alone | Follower |
|---|---|---|---|
| Counts by shard and by group are put right *during* an undo, and cost nothing before. A lane's row is saved once an entry. A run's answers are remembered together. Free rows and a snapshot's marks are fetched ahead | 0.93 to 0.98 | 0.92 to 0.99 | 0.94 to 0.97 |
| The stages, with no spare thread; market orders and early cancels on the fast path | 0.96 to 1.05 | 0.97 to 1.09 | 1.01 to 1.04 |
| With the spare thread, in rounds of 2,000 | 0.86, 0.94 | 0.83, 0.93 | 0.86, 0.89 |
| The machine stores no reference for a request, and takes the requests' cache lines in one loop | 0.82 | 0.76 | 0.74 |

The follower's code is the same in the last two rows, which shows how little that last step is proved. **Without a spare thread the rig shows no gain:** the stages' extra passes took back what the first row had saved.

On the idle host, the first form of the stages against itself with no spare thread:

| Requests in a round | Leader | Deciding, ns |
|---|---|---|
| 300 | 1.04 | 337, 351 |
| 1,000 | 0.95 | 343, 332 |
| 3,000 | 0.81 | 344, 253 |

Each staged round pays for moving 40 slices to another core and back, and for its first and last group. So a round is staged only from 8 KiB. At 300,000 a second that is seldom, so **the calm p99 gains nothing from this.**

| In the saturated cluster, % of a core | Before | After |
|---|---|---|
| Answered, million a second | 1.09 | 1.29 |
| The deciding thread; the spare thread, polling included; the followers' machines | 97; none; 72, 71 | 98; 74; 83, 77 |
| Of the first: the codecs | 9 | Under 1 |
| Saving rows for a snapshot | 8 | 3 |
| The table of orders; the fast path's checks; fetching ahead | 15; 8; 15 | 14; 13; 19 |
| Feedback itself; sessions; undo | 9; 9; 3 | 7; 12; 4 |

The second build also has an hour of other changes to the loops, so not all of the 18% is proved to be this page's. Both were offered 2.2 million.

Those runs, and the one at 1.5 million, lacked the last row of the first table and the bound of 8 KiB. The final build ran once, on yet another host and with no build beside it, so **it is not shown to be better, or as good.**
Offered 1.5 million it answered 1.47, at a p99 of 1.25 s. Offered 2.2 million it answered only 1.12: a deep backlog costs a quarter of the rate, and that is the next thing to measure.

## Bounds, and what failed

| Trial, on a crowded host | Leader | |
|---|---|---|
| No encoding and no answers, which is wrong | 0.86 | The most that the last stage can give |
| No undo at all, after the first change above | 0.93 | So undo from a lagging copy or from the log was not built: it could give 7%, for a second machine or an inverse of every change |
| Every varint written without a branch | 0.98 | Kept only for answers |
| Not fetching the table of stakes | 1.00 | |
| Handing over whether or not the spare thread is awake, on a crowded host | 1.17 to 1.40 | A wake costs as much as a group saves, and the thread may land on the machine's own core. So it must be polling already, and stays away from a crowded host |
| One more loop in `Lookahead.fetchRecords` | About 1.05 | The compiler ran out of budget and made a call for each row: 330 instructions a request |

Earlier, on an idle host:

| Change | Leader, binary; FIX |
|---|---|
| None. Idle, one run each, side by side | 425; 1,108 ns |
| `-XX:-ClipInlining` | 423; 1,105 |
| That, with `FreqInlineSize=120` | 410; 1,131 |
| That, with `MaxInlineLevel=30` and `InlineSmallCode=6000` | 428; 1,109 |
| `InlineSmallCode=1000` | 425; 1,132 |
| [Varints without branches](flat-receipts.md#what-failed), on a crowded host | 3 to 6% more; the same |

## Wrong guesses

- That the thread is bound by its count of instructions. A few hundred fewer gave 4%, or about 0.06 ns each: those that are easy to remove are the ones that cost least.
- That what another core takes over is saved in full. The codecs and screening are a third of deciding, and about a quarter was saved.

## What stands in the way

What is left on the thread is tables, in a flat profile: no line of the last table is over a fifth. It would have to lose another two fifths on that host. Three ways remain, none of them built:

- A kernel over bare addresses, with no object between it and the rows and no call that returns. By the count above it would remove about two fifths of the instructions, and by their price about a fifth of the time. It would be a second copy of the rules.
- [Groups of accounts](funds-cost.md#account-groups) on several threads, which have twice bought little for twice the cores.
- A second partition, which divides all of the work, and is what the manual advises.
