# Flat tables, and a straight path for plain requests

## Problem

Bursts arrive at 3 million requests a second, so their tail goes only once every stage takes under 330 ns a request. In a profile of 0.5.0's decider, `LongArray`, `Buckets` and
`RecordTable` were 38%, and no method stood out. A prototype of 450 lines wrote the same slices and results in half the time. It had tables of a fixed size in one array each, no snapshots and only
plain requests, and its changes had been measured only together. [Earlier tuning](funds-cost.md) had gained a few percent at a time.

## Method

`verify/bench/time-machines` loads several builds into one JVM. They take turns of 20,000 requests of `bench`'s traffic, on 2 million accounts, and a figure is the median of the turns' ratios.
Each build prints a digest of all its replies and logs, and every build on this page printed the same one, but 0.5.0, whose rules differ. The *leader* is deciding and feedback together.

The first rig ran the machines in turn for each batch, as the prototype's did. Matching then emptied the cache before each of funds' batches, and the profile blamed the pairs, their protections and
other small tables for a fifth of the time. In a cluster the decider has a core to itself. So a pilot now leads the shards, and the leader that is timed goes through a whole turn without them.

## Roofline

Estimated, since the processor's counters were not available. For a request of the default traffic:

| | | ns |
|---|---|---|
| Instructions: decoding 120, encoding 130, three searches 150, checks 60, writes 80, its share of feedback 150 | About 700, at three a cycle and 3.5 GHz | 67 |
| Branches that cannot be predicted: the action, a maker or not, the kind of effect, a bucket's chain | 4, at 5 ns | 20 |
| Lines from beyond the core's cache: the id's bucket, a retail balance and its bucket, an ending order | 5, at 6 ns in large groups | 30 |
| The leader | | About 120 |

That is 1 GB a second at 3 million requests, so bandwidth is no limit. The prototype took a little over twice this floor.

## What was kept

On an idle EPYC, as medians of three runs with new seeds, which differed by about 2%. Each row is that change alone, as a share of the time before it, on the default traffic in batches of 1,000 and of 100.

| | Leader | Follower | Commit |
|---|---|---|---|
| Small arrays are read without their directory, and a table is its rows, with no object between | 0.97, 0.99 | 0.98, 0.98 | 66f06a20 |
| An ending order's row is resolved once. One partition keeps no note of unanswered requests | 0.95, 0.94 | 0.98, 0.99 | 2bc758ae |
| Searches try the slot that the lookahead found. Credits are fetched ahead, and a small table of stakes is not | 0.93, 0.95 | 0.91, 0.91 | 7ff3069a |
| The straight path | 0.92, 0.92 | 1.00, 1.00 | 93dc5657 |
| All four | 0.79, 0.81 | 0.87, 0.88 | |

Nanoseconds a request in the same runs, for 0.5.0 and for commit bc96cd7a. This release's new rules had cost funds 2 to 3% before this work, and matching 6 to 11%.

| | Leader | Follower | Matching |
|---|---|---|---|
| `default`, batches of 1,000 | 542, 437 | 373, 331 | 452, 471 |
| `default`, batches of 100 | 582, 480 | 417, 378 | 688, 696 |
| `heavy-trading` | 1,081, 858 | 846, 741 | 589, 621 |
| `one-pair` | 502, 425 | 331, 301 | 362, 373 |

**The aim of 330 ns was missed.** Only a follower comes near it, in large batches. None of this was timed alone in a running cluster.

## Larger chunks

Each read loads its chunk's length, which in a large table is a miss of its own. Commit 71bc0927 has chunks of 1 MiB, of which the first starts at 64 rows and doubles, so a small array also takes 512 bytes in place of 256 KiB.
Commits 0a57b1b6 and 7396b940 fetch an order's earlier fills and a follower's credits ahead. They are on the branch `funds-chunks`. On the idle host the chunks gave the leader, a follower and matching 0.98 each, and settlement 0.93.
The two fetches gave nothing, and nor did groups of 256. They were not kept: the chunks let a row move, which is a trap for code that holds one, and 2% does not pay for that. On a crowded host a rough version had seemed to give 0.91.

## Why the tables are not one array each

That was the plan, so we first measured what it could give: one array for each table, grown by copying, with no snapshots (commit 4c6679e9). On a crowded host the leader took 0.82 to 0.87 of the time, and matching 0.85 to 0.92.
The index alone gave 0.94 to 0.96 there. Rows alone gave 0.88, and on the idle host 0.92. So flat storage is at most a third of the prototype's gain. We found no way to have it within the constraints:

| Way | Why not |
|---|---|
| Allocate for the limits at the start | Java writes zeros to all of it: 22 GiB for an empty venue |
| Double, and move the rows a few at a time | The new array is still zeroed in one step, which for balances is over 100 ms. The old generation is never collected, so the table would take up to four times its size |
| Flat up to a cap, and chunks beyond | Kept for `LongArray`, with one chunk as the cap. The tables that matter are beyond any cap that can be copied without a stall, and would pay for a second path |
| Reserve address space outside the heap | This would work, and could align rows too. But every limit is worked out from the heap, memory must be freed while a snapshot's thread may read it, and access through `MemorySegment` is slow until the optimising compiler has run, which is when 40 shards replay. Not built. [Chunks outside the heap](off-heap-tables.md) came later |

Nor was the index replaced by open addressing. The prototype's is at most a quarter full, which takes 32 to 64 bytes a record against our 16. Half full, every other search for a free id would take a second probe, on a branch that
cannot be predicted, where a bucket compares five tags at once. That is reasoning, and was not timed. Rows of 64 bytes [had been tried](state-machine-speed.md), and gained nothing. So the layout of snapshots is unchanged,
which a rolling upgrade needs anyway until it is finalized.

## The straight path

`Admission.tryFastPath` only ever accepts. On any doubt it returns with no effect, and the general path gives the answer, so the order of the checks and their reasons stay in one place. It calls the same rules.
What is alike for a whole group, such as pressure, room and the clock, is checked once by `isCalm`, and again after each request that took the general path. Market orders, `fok` and requests with options take that one.

Followers have no second path. They check nothing, and gain from the same cheaper changes to the state.

`FastPathTest` plays random traffic and disturbances through both paths, and compares every byte of the batches and replies. We took 11 of the path's conditions out, one at a time. It missed two at first, since its books and
backlogs never filled, and now catches all. It does not cover fences, pauses or overdue expiries, which have their own stories.

## What did not help

On a crowded host, where a ratio is good to about 4%:

| Option | Leader, follower, matching | |
|---|---|---|
| Varints a word at a time, by shifts | 1.02, 1.03, 1.02 | Commit d978b315 |
| The same by `Long.compress` and `expand` | 0.96, 1.00, 0.96 | Commit 3033af69. Decoding feedback took 0.88. On the idle host the leader took 0.98. Not kept, since those are long loops in quickly compiled code and on processors that lack the instructions |
| Funds' own copies of the pairs, side by side | 1.01, 1.01 | The first rig had made this look worth 10% |
| Guessing a market maker's slot among the stakes; always fetching that table | 1.05, 1.05; 1.02, 1.00 | On the first part of `crash`, and not on the default traffic |
| One short loop for each line of a row, in the lookahead | 1.00, 0.99, 1.00 | |

## Wrong guesses

- That flat storage gains by sparing the load of each chunk's length. Chunks of 4 MiB spare nearly all of those misses, and gave 0.97. Most of it is probably the ten instructions of the directory.
- That the small arrays were a large part of `LongArray`'s share. Making them flat gave almost nothing.

## What limits it now

The lookahead's loads are 22% of deciding and 40% of feedback. Decoding and encoding are a fifth of deciding, changing the tables a sixth, and the checks a seventh. Under heavy trading, feedback is over half of the leader's time.
Requests marked once do not take the straight path, and this rig does not send them.
