# Who keeps an order's names

## The problem

FIX was a second order-management system. Beside its table of open orders, a session had five more tables, 697 lines in all, each for something that the core's events did not say.
The aim was that each event should carry all that a report needs.

## What each was for

| Table | Was for | Now |
|---|---|---|
| `TargetNames` | The `OrigClOrdID` that a reject must repeat. The logs had only its hash | Gone. The cancel carries the text as a tagged field, unless it is just the target's number |
| `NamelessRejects` | Holding a reject until a resend brought a name that was lost with its gateway | Gone, and so is the exception that a `too_late` could come out of order, and `bench`'s code for that. `EarlierRejects` sends what 0.5.0 still owed |
| `EndedOrders` | The whole state of 2,048 ended orders, and the status of 131,072 | Only the status. A duplicate's reject asks funds for the state |
| `TransientClOrdIds` | Cancels that name a replace which is pending, or was turned down | Stays |
| `SentOrders` | Whose a missed fill is, after a gap | Stays |

## Why three stay

I expected all five to go. These were judged by reading, and not built.

- **An ended order's status.** A shard forgets an order as it ends, and funds hears of that only after it has accepted the cancel. Asking funds afterwards would put off the reject, which needs `NamelessRejects` again.
  A memory of ended orders in every shard would cost every API a cache miss for each order.
- **A replace's name.** Funds could resolve it through the replace's receipt. But a refused replace has none, on purpose, since refusals come when room is short, and one with bad terms never reaches funds.
  A cancel that names either must still end the order. So the table would stay for those, beside a new mechanism in funds.
- **Sent orders.** A missed fill of an order that was never reported needs its session and its `ClOrdID`. The ledger would have to hold both for each side of each trade, for good: up to 100 bytes more in every FIX trade,
  against a record that now lives for a millisecond.

## A second look

This is in commit `6e830f02`, and [was left out of the product](unreleased-work.md).

A replace's name lived in three maps while it was pending or retired, and among the orders' rows while its order went by it. `Aliases` is now one flat table, in which a name only changes its stage.
A replace writes three such records in place of five. That was not timed by itself, and it saved no lines.

Two more ways to drop a table were worked through, and not built.

- **Funds could list a session's unreported orders itself**, in place of `SentOrders` and the wait for their record. But the list would live in each partition of the session's accounts, outlast the session's eviction,
  follow a split, and be missing at a Logon while its partition is away. It moves the work to the one thread that limits FIX.
- **Funds could know a request by its `MsgSeqNum` alone.** That would replace the origin and half of `ResendCutoffs`. It saves no receipt, since `duplicate_id` and a status request find a cancel by its `ClOrdID`.
  `RetryClock` would stay too: only time relates a resend to another session's mass cancel, and the manual calls a copy `stale` after 50 seconds.
