# Protected quotes jammed their account

**Found by** a model tester, on real processes. [A fix](quote-behind-a-protect-locked-twice.md) had caused it.

**How it showed.** At 1,500 MassQuotes a second, each with its protection, another session's cancel took 9 s, and its order was `overloaded`. With one shard dead, such quotes on the other were refused.

**Cause.** Each quote waited a round trip for its protect, at the barrier of all the account's shards, and held back all that the account sent.

**Fix.** It waits only for its own shard, lets other sessions' cancels pass, and is never refused for the wait. One that has been in line for 20 ms does not wait.

**Tests.** `QuoteTest.aRunOfProtectedQuotesDoesNotTakeARoundTripEach` and `aProtectedQuoteDoesNotWaitForAnotherShard`.

**Cost.** A maker that sends such quotes faster than a round trip has them placed about 20 ms late. If a trip then races one, its levels end as `short_lock`, until the next quote.
`QuoteTest.aLateQuoteThatATripLeavesShortIsMadeGoodByTheNext` stages that. The two ways to avoid it, a full lock and an unbounded wait, are the bugs that this fix and the one before it ended.
