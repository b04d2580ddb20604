# A FIX drop copy keeps an old order's figures across a gap

**Found** by a model tester that had not written the code, on running processes. Partly open in 0.5.0.

**How it showed.** Order 5 had 3 filled. In the drop copy's gap it was cancelled, and a new order 5 filled 2: the missed fill had a `CumQty` of 5, and an `AvgPx` of both orders.
And an order that was replaced in the gap, and cancelled before `gap_closed`, had its old quantity and price in the Canceled report.

**Cause.** The ledger's fills, and a plain order's events, carry no filled quantity. So the session counts by id, from a row that a gap may have outdated.

**Fix.** Until the gap is closed, a plain order's end leaves out `OrderQty` and `Price`, unless an event has given them since. Where an event does carry the order's state and the row disagrees, the event wins.

**What is left.** A missed fill is still added to the row if the side agrees and the sum fits the total. A plain order's later reports keep that sum, for good if it has an event while the gap is being repaired.
`verify/known-issues/cases/drop-copy-adds-up-two-orders-fills-in-a-gap.py` shows it. The fills' own fields are right.

- Starting the count again where price or total differ would be wrong for every order that was replaced in the gap. In the ledger the two look the same.
- The venue's open orders would settle it only for an order that is still open, and are listed after the fills.
- A sure figure needs the ledger to keep each side's filled quantity. That changes what shards and settlement write, and was not built.

**Cost.** Such a Canceled or Expired report lacks two fields that were mostly right.

**Test.** `FixGapTest.aDropCopyDoesNotGiveAnOrderTheTermsOrFillsThatItsIdHadBeforeTheGap`.

**Fixed in 0.6.0.** The ledger now has [each side's totals](../order-totals.md), which also ends the `AvgPx` of 0. `FixGapTest` has three stories that fail without them, and the simulator holds each FIX fill's `CumQty` and `LeavesQty` to the ledger.
