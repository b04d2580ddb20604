# After a trip, a funded quote lost every level

**Found by** a model tester that had not written the code, on real processes, with no fault.

**How it showed.** A fill tripped a maker's protection while its next `protect` and quote were on their way. All the quote's levels ended as `short_lock`, with ample money available.

**Cause.** A quote locks only what it needs beyond the last one's lock. The trip had released that, and funds had not heard of it yet.

**Fix.** The first quote behind a `protect` that its shard has yet to answer locks in full, and the shard releases what is left over. If the account lacks that much, the quote waits for the answer.
To make it always wait would have cost a MassQuote a round trip for each symbol. That broke another promise, so the quote [now waits](quote-behind-a-protect-locked-twice.md).

**Test.** `QuoteTest.aQuoteStandsBehindAProtectThatEndsATripOfWhichFundsHasYetToHear`.
