# Stops

**Problem.** A broker that held a stop itself, at 99, was filled at 90, where one in the book would have had 98.90. A stop must enter ahead of the pair's next request,
so it belongs in the shard. But no other order may pay for it, no entry may grow with the number of stops, and a read must still reflect every fill that anyone has been told of.

## A stop enters as a request that the shard makes

| Option | Why not, or why |
|---|---|
| Funds holds the stop, and sends it when it sees the trade | A round trip late, so other requests get ahead. It is the broker's problem again |
| New kinds of event for a stop's entry and its trades | Fifteen classes read shards' logs, and each would need them |
| **The shard logs the stop's own request again**, marked as triggered | Shards already make up requests for expiries. Settlement, the ledger and the matching rules needed no change at all |

So a waiting stop is kept as its logged bytes (`StoredRequests`). Fee classes and firms were added in the same hour, and reached stops with no line of code.

A waiting stop has no fills, so its state carries the stop price in the place of their value. That took it into reports, lists, fates and FIX's store with no change of format.
The cost: four places that rebuilt a state from its parts dropped the price, and only tests through the real APIs showed them.

## A trade looks at no stop

The rule says that each trade queues what it triggers. Done so, one trade could move a million stops in one entry, and every fill would pay for a look.
But an order's prices only move one way, so its first and last price queue the same stops in the same order. A fill only notes the first price, if the shard has any stop, and the
queue is filled afterwards, within the entry's budget. A model that had not read this code wrote the reference book's stops by the plain rule, and the two agree byte for byte.

The heaps are those of auctions (`OwnOrders`): price, then age, with removal in a logarithm.

## Reads during a cascade

With one partition, a read waits until the shard has answered all that was sent to it. A cascade can outlast the entry that answers its cause, and a read would then miss fills that had been told.
Keeping the cause "cut short" would have held back its own last event. Instead two marks stand around the cascade (`CascadeMark`), and funds counts the cause as unanswered between them.
After an uncross none is needed, since its prompt or request is still waiting. `send` uses the same marks to know when it has all the events.

Funds learns stop prices only from results, in a table that no other order looks at.

## Replaces

The rules list no replace of a waiting stop. But moving a stop is what brokers do most, and a cancel with a new order leaves a moment without one. FIX also repeats StopPx in a replace,
which would have had to be compared anyway. So a replace may move it, and `wrong_type` answers one that raced with the trigger.

## Measured

A cascade of 20,000 takes 0.33 s, and other shards wait 7 to 28 ms at most ([benchmarks](figures-0.6.0.md#an-uncross-and-a-panic)).

## What went wrong

- A replaced stop was reported under its new label, where an order has the old. 31 of the first 40 runs of `sim --stops` said so.
- `history` put `stop_price=99` in a cell, and the guard against spreadsheet formulas stopped the command. Only using it by hand showed that.
- The checker did not expect a stop's expiry time to come between its trigger and its entry. Two of 24 seeds showed it, once the simulator's entries were small enough.
