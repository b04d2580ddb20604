# A quote behind a `protect` locked its whole ladder again

**Found by** a model tester, on real processes. [An earlier fix](funded-quote-ended-as-short-lock.md) had caused it.

**How it showed.** While a shard stalled, an unchanged ladder locked 900 more, and a funded order on another shard got `results_pending`.

**Cause.** The protect may be ending a trip that has freed the lock, so funds could not know the increase, and took the most.

**Fix.** Such a quote waits for the protect's answer, and then locks the true increase. It does not wait if no ladder stands, or if nothing can have traded: one partition, continuous trading, and nothing else on its way to the shard.
The checker allows only the increase again.

**Not taken.** Keeping a tripped ladder's money for the next quote. Its levels would then stand on a lock that no report shows.

**Tests.** `QuoteTest.aQuoteBehindAProtectLocksOnlyItsIncrease` and `itWaitsForNoShardThatCanHaveTradedNothing`.

**Cost.** A round trip to the shard for the quote, and for what its account sends behind it. A MassQuote sends all its protects first, and so waits once. The wait has [since been bounded](protected-quotes-jammed-their-account.md).
