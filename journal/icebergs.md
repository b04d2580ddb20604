# Icebergs

**Problem.** An order's public id was derived from the `pair_seq` of the event that rested it. An iceberg rests many times, and one sweep can show thousands of parts. If two parts shared an id, the feed would give the iceberg away.

## Public ids

| Option | Verdict |
|---|---|
| An event, and so a `pair_seq`, for each next part | Not built. Every reader of the log would meet a new event in the middle of a taker's fills |
| Room for a million ids under each `pair_seq` | Not built. Ids would soon pass 2^53, which JavaScript can't hold |
| **Count ids out from the last one given** | Taken. The next part's id rides on the fill that emptied the last part. Later orders carry their ids in their events, until the derived ones have caught up |

So a pair with no icebergs writes the bytes it wrote before.

## What the hidden lots count for

- **A `fok`** looks ahead through the parts in the order in which they would show (`HiddenParts`). Lots that would show behind the taker's own order don't count, since it stops there.
- **An uncross** counts them, and the iceberg keeps its place throughout. It shows its next part after its last trade.
- **The mirror** keeps them, for the indicative price, and publishes none.
- **Funds** counts each part as a trade when it judges how much work a sweep is.

## Measured

One shard with 100,000 that rest, beside one with none, alternately in one process on a crowded host. Ratios of processor time:

| Traffic | Plain orders | Icebergs |
|---|---|---|
| One step in ten is a trade | 1.10 | 1.10 |
| Every step is | 1.25 | 1.24 |

The cost is the bigger book's. An iceberg adds nothing to it.

**The limit of a fifth is missed when every step trades,** and by more if the icebergs are spread out. In [a second rig](crash-waves.md#what-was-changed) each such step makes a best level far from them, and ends it. That took four descents of the tree of levels, and now takes two.

| Traffic, and the icebergs' prices on each side | Before | After |
|---|---|---|
| One step in ten is a trade; 2,000 prices | 1.09 | 1.09 |
| Every step is; 10 prices | 1.23 | 1.22 |
| Every step is; 2,000 prices | 1.69 | 1.45 |

Plain orders in their place give the same within 0.04. The rest is those two descents, and the table of orders, which no longer fits the cache. Beside an empty book any logarithm shows.
Keeping an emptied page in the tree would save one more descent, and was not built: it changes the stored state, and would do nothing for the second row.

**`ReferenceShard` found one fault:** a replace could give `display` to an order that wasn't tracked. An iceberg now always is.
