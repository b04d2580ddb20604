# A FIX trade cancel had a later order's terms

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** Order 7 sold one lot. A later order 7 was a bid for 50. When the trade was reversed, the drop copy said that a sell of 50 was open.

**Cause.** An id is free again once its order has ended, and the door took whatever went by the id last: on its tape, in its table, or in funds.

**Fix.** The tape is followed from the trade's `pair_seq` to the order's end, or to the next order with the id, and nothing later counts. Where the tape shows neither, an order counts only if it has the trade's side and has filled at least its quantity. Otherwise the status is Calculated.

A later order that passes that test, and whose placing the tape does not have either, is still taken for the trade's. The trade's own fields are right even then. Three ways to close that were weighed, and none was built:

- Funds and the ledger do not keep where an order was placed, and adding it would not help with the orders that are there.
- Calling every such order Calculated would tell a firm that an open order has nothing left, in the far commoner case that the id was not used again.
- The ledger could tell: the order is another if the fills under its id since the trade add up to more than it has filled. But that reads the account's fills back to the trade, without bound, while the session's reports wait.

A tester then read that an order whose shard is down, of which funds can say only that it was accepted, would fail that test and be called ended. Such an answer is now ignored; no test shows that.

**Cost.** None known.

**Test.** `FixResumeTest.aTradeCancelIsNotAboutALaterOrderWithTheSameId`.
