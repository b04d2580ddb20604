# Relisting and delisting

## The problem

A pair's tick and lot could never change, and a pair could never end. Inside the venue every price is a count of ticks, in orders, logs, the ledger, receipts, FIX stores and clients' checkpoints.
After a change, none of those may be read by the new tick. Yet `pair_seq` and `trade_seq` must go on.

## What changes

These were judged by reading, and only the chosen one was built.

| Option | Against |
|---|---|
| The pair keeps its id, and records get a generation | Every stored or sent price needs one, in a dozen formats. One that is forgotten gives a wrong price silently |
| The pair keeps its id, and the grid is looked up by time | A request in flight has no time yet, and partitions hear of the change at different moments |
| **The pair gets a new id, under its old name** | Whatever should outlast the change must be moved over by hand |

With a new id, every old record is right as it stands, and an order that uses none of this has no new field to check. What was moved over, mostly by keying it with the pair's first id:
both sequence numbers, the last price and the reference, makers' protection (now in base units) and their quote numbers, the marks of missed cancels, lists of closed orders, and market data subscriptions.

## Who empties the book

| Option | Against |
|---|---|
| Each funds partition sends removals, and the pair is listed again once all have | It needs a vote among the partitions, and a partition that is away blocks it |
| **The shard removes the orders as it learns of the change** | The shard's other pairs wait meanwhile, as for an uncross |

So the action is one entry, with no state in between for a failover, split or restore to find. A partition that has yet to hear may still accept orders for the old id. The shard ends each at once, under the pair's next `pair_seq`.

## Resends

HTTP, WebSocket and FIX turn decimals into ticks when a message arrives. A resend after a relisting thus differs from its first copy, or is off the new grid, and would have been called `duplicate_id` or `off_tick` although the first had traded.
Funds converts it back to its receipt's grid, exactly, and compares fingerprints. One that is off the new grid has no amounts to convert. At first any request of the same kind, side and target
then counted as a copy, which [was wrong](bugs/other-order-passes-as-a-repeat.md). These were judged by reading:

| Option | Against |
|---|---|
| The API compares with the order's status | A replace changes its price and total |
| It sends the request under the old id | A partition that has yet to hear of the relisting would accept one that is new |
| It sends the stated decimals in a tagged field | Funds would need a second reader of decimals, and two copies of the longest ladder do not fit in a block |
| **It reads the request again on each earlier grid, and sends those fingerprints** | The hash becomes part of the protocol. It could not change anyway, since receipts store it |

That takes four bytes for each of a pair's last 100 listings, and only on a request that is off the grid. The field is only ever compared, so it cannot make a request act.
FIX sends such a resend to funds as HTTP does, and no longer has a rule of its own.

## Moving a pair to another shard

It was not built. The numbers would have to pass from one shard to another through funds, and only once every partition had stopped sending to the old one.
A client that is behind on the old shard could also get the new shard's fills first.

## Wrong guesses

- The shard was told to skip its stops' code for a pair that has ended, so that no late stop could wait there. That also skipped their *removal*, and the shard wrote the same removal for ever: 1.8 GB of log in the first test.
- A reversal went to the market data subscribers of its trade's id, who had all moved on. It now goes to those of every listing of the pair.
- The audit was thought to know a pair's numbers only through the shards. It also counts them by itself, and called the new id's first number a gap.
