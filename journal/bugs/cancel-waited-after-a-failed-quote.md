# After a failed quote, a cancel waited for a dead shard

**Found by** a model tester that had not written the code, on real processes, with both twins of a shard killed.

**How it showed.** A cancel on a healthy shard was accepted after 1.9 s, and its order had filled by then.

**Cause.** An account's line counts its cancels, so that what waits for a dead shard can be refused for them. A quote that failed in the line became a pull, and was counted out although it had not been counted in. The count then missed the next cancel.

**Fix.** A request is counted out as it was counted in.

**Test.** `QuoteTest.aQuoteThatFailsInLineLeavesNoCancelWaitingForADeadShard`.
