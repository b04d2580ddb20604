# A MassQuote's copy under a rejected id pulled the standing ladder

**Found by** a model tester, who tried [FIX quotes' receipts](fix-quote-had-no-receipt.md).

**How it showed.** An engine used a rejected QuoteID again for new prices, and got `duplicate_id`. The PossDup copy of that message then pulled the ladder.

**Cause.** A pull may have a rejected quote's id. A quote that is bound to fail, as each such copy is, also counted as a pull.

**Fix.** Only a request that was meant as a pull has that exception.

**Test.** `FixLaddersTest.theCopyOfAnotherQuoteUnderARejectedIdLeavesTheLadder`.
