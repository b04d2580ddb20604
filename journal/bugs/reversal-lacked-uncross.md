# The reversal of an uncross's trade lacked `uncross`

**Found by** a model tester, on real processes.

**Cause.** A reversal repeats what the ledger says of its trade, and left that out. FIX's trade cancel so lacked `TradingSessionSubID` too.

**Fix.** One more flag in the stored operation, and in the clients' event. Reversals that an earlier release stored stay without it.

**Test.** `FixReversalsTest.theTradeCancelOfAnUncrossSaysSoAsItsFillDid`.
