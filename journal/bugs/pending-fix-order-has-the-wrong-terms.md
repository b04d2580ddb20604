# The FIX status of a pending sell said that it was a buy of nothing

**Found** by a model tester that had not written the code, in five of six runs of the promise check.

**How it showed.** Asked about an order that funds had yet to decide, a session answered Pending New with `LeavesQty` 0. If the request had no `Side` or `Symbol`, the
answer had `Side` 1 and `Symbol` `[N/A]`.

**Cause.** The report echoed the request, since the session kept only the name and expiry of an order on its way.

**Fix.** It keeps the order's pair, side and quantity too, in memory alone: only the connection that sent an order calls it pending.

**Test.** `FixNamesTest.aPendingOrdersStatusHasItsOwnSidePairAndQuantity`.

**Cost.** Three more fields in memory for each order on its way.
