# A FIX trade cancel had a later order's terms

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** Order 7 sold one lot. A later order 7 was a bid for 50. When the trade was reversed, the drop copy said that a sell of 50 was open.

**Cause.** An id is free again once its order has ended, and the door took whatever went by the id last: on its tape, in its table, or in funds.

**Fix.** The tape is followed from the trade's `pair_seq` to the order's end, or to the next order with the id, and nothing later counts. Where the tape shows neither, an order counts only if it has the trade's side and has filled at least its quantity. Otherwise the status is Calculated.

A later order that passes that test, and whose placing the tape does not have either, is still taken for the trade's. Neither funds nor the ledger keeps when an order was placed, so nothing could tell. The trade's own fields are right even then.

**Cost.** None known.

**Test.** `FixResumeTest.aTradeCancelIsNotAboutALaterOrderWithTheSameId`.
