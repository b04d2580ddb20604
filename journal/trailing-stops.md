# Trailing stops

**Problem.** Each new high moves the stop price of every sell that trails it. Done plainly, one trade would touch 100,000 stops, and one key could stall a shard.

## The structure

An older stop has seen every trade that a younger one has. So the peaks fall with arrival, and a trade gives one new peak to all the stops from some age on.

| Option | Verdict |
|---|---|
| A stack of groups that share a peak, each a heap by trail, merged as the price rises | Not built. It is a logarithm only on average: after a long fall with a stop at each tick, one trade merges them all |
| **A tree by age, whose subtrees take a new peak lazily** | Taken (`TrailingStops`). A node knows its subtree's shortest trail of each kind, and so its first stop price under any peak |
| That, with a treap's random priorities | Not built. A key that cancels chosen stops could shape a tree whose priorities it can guess. It is an AVL tree |

A sweep's first and last price still stand for all of them, [as for other stops](stops.md#a-trade-looks-at-no-stop). The first may trigger stops that the last would have moved, so both are applied, in that order.

## Measured

One shard with 100,000 that wait, beside one with none, alternately in one process on a crowded host. Each figure is the median ratio of 31 pairs' processor times.

| Traffic | Fixed stops | Trailing |
|---|---|---|
| One step in ten is a trade, at a price that wanders | 1.03 | 1.02 |
| Every step is | 1.12 | 1.10 |
| One in ten, and every trade is a new high | 1.03 | 1.37; 1.04 once a high above all peaks marks only the root |
| Every step, likewise | 1.10 | 2.40; 1.19 |

A high that is above some peaks and below others still walks the tree, for about 1 µs.

## Readers

Only the shard knows a trailing stop's price, and telling funds of each move would undo the tree. So reports and lists give the trail, and no stop price that could be stale.
The trail travels where a waiting stop's price does, as a negative number, which took it into receipts and FIX's store with no new field.

**Using it showed one fault:** HTTP asked for `trail_bps` as a string, like an amount, where its description says an integer.
