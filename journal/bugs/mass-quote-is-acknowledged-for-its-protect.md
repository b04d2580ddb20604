# A MassQuote was acknowledged although no quote was taken

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A MassQuote with a protection, for a halted pair or a frozen account, got `QuoteStatus` 0 while the old prices stood.

**Cause.** Its `protect` counted among the parts that were taken.

**Fix.** Only quotes count.

**Test.** `FixLaddersTest.aMassQuoteOfWhichOnlyTheProtectIsTakenIsNotAcknowledgedAsAccepted`.
