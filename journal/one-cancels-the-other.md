# One cancels the other

**Problem.** A broker's customer who holds 5 wants to sell them at 105, or at 98 if the price falls. As two orders, the second is rejected for funds. Held at the broker, the stop is a round trip late.

## One order in two places

| Option | Verdict |
|---|---|
| Two linked orders that share a lock | Every reader would need the link, and a partial fill of one would be an event of the other |
| **One resting order, with a row among the stops** | Taken. The row is one more of the order's `Extras`, so every way in which an order can end already removes it |

When it is triggered, the shard logs its request again, as for a stop, with the terms of its second way and with what it has filled. Its total stays, so the ledger, the audit and FIX's `CumQty` needed no change.

**It is always tracked**, as an order with a label is. So each of its events has its state, and the value of its fills, which `max_spend` needs, is kept in the shard and in funds.
The first plan had a second reason for writing a state beside "tracked", in nine places.

## Its terms in the readers

A waiting stop's price travels in place of the value of its fills. An `oco` has both, so a state now has `Conditions`. They go where a client of 0.6.0 passes over them: in a record of their own before the state, and in a list's appendix.
A receipt and a FIX session's row have no room for them. So the status of an *ended* `oco`, and the rejection of an order that uses its `ClOrdID`, give only its price.

## Its lock

It is a function of the order's terms and fills (`Conditions.lock`), as any resting order's is. Two things followed.

- A buy at 95 that may enter again at 103 saves 8 with each lot that it fills. Only an uncross released anything for a maker, so a trade may now carry that. Plain trades keep their bytes.
- Funds learnt stop prices only from results. But a replace may follow its order at once, and leave the stop limit price out, so funds now keeps the conditions from acceptance. That removed two special cases for stops.

The contract has a buy lock the dearer way, so `max_spend` may be less than the first way costs. The market order then holds more than it may spend, and releases the difference as it ends.

## Judging it

`ReferenceShard`, the checker and the shard each have their own arithmetic for the lock. All three were written by one model, the checker's from the words of the manual.
