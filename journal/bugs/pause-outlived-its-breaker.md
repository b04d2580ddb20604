# A breaker that was turned off in a halt left its pause running

**Found by** a model tester that had not written the code, on real processes, with no fault.

**How it showed.** After a trip, `venue halt`, `pair protect --breaker-bps 0` and `venue open`, the pair stayed paused for the rest of the hour.

**Cause.** The prompt that ends a pause only chose the next phase. In a halt that is the same either way, so the pause's end was kept.

**Fix.** The prompt clears the pause's end, so the book uncrosses when the halt ends. The same holds for `pair state P open` in a halt of the venue. It changes what a shard derives, and so begins with the rules of 0.6.0.

**Test.** `BreakerRulesTest.aPauseThatIsEndedDuringAHaltIsOverAfterIt`.
