# A FIX trade cancel had a later order's terms

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** Order 7 sold one lot. A later order 7 was a bid for 50. When the trade was reversed, the drop copy said that a sell of 50 was open.
After the first fix it still did so if both orders had the same side, the later one had a fill, and the session had seen neither placed.
The model that fixed that found two more ways in the simulator: the id had passed to another order in a gap, or funds answered with the receipt of an *earlier* order.

**Cause.** An id is free again once its order has ended, and the door took whatever went by the id: on its tape, in its table, or in funds.

**First fix, not enough.** An order counted only if it had the trade's side and had filled at least its quantity. That is likeness, and no proof.

**Fix.** `ReversedOrder` takes a state for the trade's order only on one of three proofs:

- The tape has the fill, and every report since, with no gap or reset between.
- The session's row has followed the order without a gap since that trade or an earlier one. The row notes the first such `trade_seq`, in spare bits of a field.
- The ledger agrees (`FillCount`). A later order has filled less than its id has since the trade, and an earlier one no more than its id had before it. The account's fills are read back for at most a second and 32,000 rows.

With no proof, the report has no terms, and its status is Calculated. If the order may still be open, its `Text` says `order=unknown`.

The ledger alone would not do: a busy firm would be told that its open order has nothing left whenever the trade was too far back. Keeping the placing's `pair_seq` in funds would not help with the orders that are there.

**Cost.** Where the ledger is asked, the session's later reports wait for it: on running processes the report came 50 to 200 ms after the reversal, and the limit is still a second. Each page counts as 16 calls towards the key's rate.
A filled order's row on the tape is about 3 bytes longer. Some reports that were right by luck now say less: an ended order that only funds remembers is Calculated unless the page with the trade is the account's last, and so is one that ended with a later fill from a gap.

**Tests.** `FixReversalsTest`, `FixGapTest.aTradeCancelIsNotAboutAnOrderThatTookItsIdInTheGap` and `FixResumeTest.aTradeCancelIsNotAboutALaterOrderWithTheSameId`.
