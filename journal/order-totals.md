# An order's totals

**The problem.** An id is free again once its order has ended. The ledger and a plain order's events had no filled quantity, so FIX added fills up by id.
After a gap that could add two orders. A trade cancel searched the ledger to tell one order from the next, and gave up after 32,000 fills. Nobody kept the value
of a plain order's fills, so `AvgPx` was 0. Three rounds of patches had each left a known issue.

## Where the value is kept

| Option | An order that never trades | One that does | |
|---|---|---|---|
| A field in each order's record | 8 bytes on 72 in a shard, and again in funds | Nothing more | Most orders would pay for a few |
| Treat every order as tracked | A note in both, and the general reader for its results | | The same, and worse |
| A bit for "all fills at its price", and a row only otherwise | Nothing | Mostly nothing | A second case to get right, also across the upgrade |
| **A row while an order is partly filled** (`PartFills`) | Nothing | A row in a small table | Chosen. A missing row also means "traded before 0.6.0", with no mark |

Only the last was built, and its time has not been measured by itself.

## What is written

- A trade has both orders' filled lots and value. For an order's first fill they follow from the trade, so the shard's log spends only flag bits. The ledger's first byte
  was full, so a trade there costs one more. Reports turn the totals into the `OrderState` that tracked orders already had, so clients needed no new record.
- A plain order that has traded is described in its later events. The other way was one bit on its end, for "has traded", with the session's row supplying the rest. That is
  counting by id again, only more carefully. An order that never trades has the same bytes as before, and keeps the readers' shortcut.
- Funds keeps the `trade_seq` of an open order's first fill. An order with the id is the one that had a trade exactly if it had begun to fill by then. It is logged
  with the record that tracked orders' fills already had, once for each order that stays open after its first fill.

## Wrong guesses

- That the lane's last stamp could stand for the first trade, and need no record in the log. It can, but a session's rows and stored reports know `trade_seq`, and not stamps.
- That totals alone identify an order. Two orders with one id, the same terms and one equal fill have the same totals: `norIsALaterOrderWithTheSameTermsAndTotals`.

## What was given up

A trade cancel for an order that is over, whose end the session no longer stores, used to find a tracked order's end in its receipt, if the ledger's search confirmed it. A receipt has
no first trade, so now `OrdStatus` is Calculated, with the totals as of the trade, unless that trade filled the order. In return a plain order's has its totals, where it had zeros.
The ledger's index by order could give the last fill in every case, at the price of a new call.

If only funds can say whether the order is open, the session's later reports wait for it. They used to go on after a second, with a `LeavesQty` of 0 that could be false.

Counting by id remains for the trades of earlier releases, which have no totals: `Executions.counted`.

What the totals cost in time was not measured alone.
