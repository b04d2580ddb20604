# The checker wanted a late quote to lock again

**Found by** a model developer, in a fresh seed of `sim --quotes --upgrade-from`. The venue was right.

**How it showed.** `LOCKS: ... locked 0 to BUY where the rules give 396 to 396`, for a quote that ended as `stale`.

**Cause.** A partition that was cut off from the order log accepted the quote, whose ladder's lock covered it. A second later the account's timer fired in that partition's absence, and the shard took the ladder.
The quote reached the shard after that, and ended as late. The checker took every removal as known to funds before the next quote, which a timer in an absence is not.

**Fix.** A late quote, which places nothing, may count on the ladder that a timer has just taken. Any other quote may not.

**Test.** `QuotePromisesTest.onlyALateQuoteMayCountOnTheLockOfALadderThatATimerHasTaken`.
