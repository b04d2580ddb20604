# A MassQuote with a SecurityID in each entry was rejected

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With two entries it got a Reject, "tag 55 appears more than once", and the old prices stood. So did a QuoteCancel.

**Cause.** `SecurityID` was compared with the message's only `Symbol`.

**Fix.** It is compared with the `Symbol` before it.

**Test.** `FixLaddersTest.eachEntrysSecurityIdIsComparedWithItsOwnSymbol`.
