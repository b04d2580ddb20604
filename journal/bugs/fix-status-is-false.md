# A FIX status was false

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A market order that waited in funds was called Rejected, and then filled. Under steady fills, a status had a lower `CumQty` than the fill before it.

**Cause.** Funds does not know an order that waits. And after three answers that events had overtaken, the fourth was sent as it was.

**Fix.** An order of the session's that is on its way is PendingNew. An answer that was overtaken takes the state of the order's last event.

By reading, a drop copy also gave `AvgPx` 0 for the first fill of a plain order that was placed in its gap, until the gap was repaired. That fill's price is now the average.

**Tests.** `FixGapTest.aDropCopyHasTheAverageOfAPlainOrderThatWasPlacedInItsGap`, `FixNamesTest.anOrderThatWaitsInFundsIsPendingNew` and `aStatusNeverTakesAFillBack`.

**Cost.** None known, but that a client can now be told Pending New.
