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
