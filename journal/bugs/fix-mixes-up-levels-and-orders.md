# FIX mixed up a level and an order with the same id

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** The trade cancel of a level's fill had the terms of an open order with its quote's id. If the fill was no longer stored, it had that id as its `OrderID`. After a move, a cancel reject called a cancelled order filled.

**Cause.** A level was looked up by its quote's id, in the session's tables and in funds. A reversal did not say that its order was a level.

**Fix.** A reversal stores that for both sides, under the new rules, and reports carry it. Such a trade cancel is made from the trade alone. The table of ended orders passes over levels.
The audit accepts reversals that were stored without the marks. For those, only a stored fill still tells.

**Test.** `FixLaddersTest.aLevelsTradeCancelIsNotAboutTheOrderWithItsId` and `aFilledLevelDoesNotMakeTheCancelledOrderWithItsIdFilled`.

**Cost.** Two flags in a stored reversal, and one more component of `ReversedFill`.
