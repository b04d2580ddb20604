# A FIX quote had no receipt

**Found by** model testers, on real processes.

**How it showed.** While its ladder stood, a quote's `status` was `unknown`, and its retry over HTTP got `not_received`. A resent MassQuote was told `shard_recovering` although its first copy had applied.

**Cause.** The gateway did not mark quotes `once`, since a quote's number already keeps a copy from acting.

**Fix.** They are marked, and a resent part that is denied gets its first copy's fate. A repeated id is [still `too_late`](repeated-quote-id-read-as-a-rejection.md).

A plain `once` would have broken engines in two ways. They count `QuoteID` and `ClOrdID` apart, so an order would have been a `duplicate_id`. And a QuoteCancel often has the id of the quote that was just rejected.
So a field, `ID_APART`, puts the receipt beside those of orders, and lets a pull have a rejected quote's id. A first version kept no receipt of a rejection, and a model tester showed that a copy then acted (`FixLaddersTest.theCopyOfARejectedQuoteIsRejectedToo`).

**Tests.** `QuoteTest.aFixQuoteHasAReceiptOnEachPairAndLeavesItsIdToALaterOrder`, `FixLaddersTest.aQuoteHasAStatusAndLeavesItsIdToAnOrder`, `FixAbsentPartitionTest.norIsACopyOfAMassQuote`.

**Cost.** A receipt for each symbol of a MassQuote, as over HTTP, and two bytes in the logs.
