# One key's resent FIX cancels ran a gateway out of memory

**Found** by a model tester that had not written the code. No release had it.

**How it showed.** Each session sent copies of 125,000 accepted cancels with a long `OrigClOrdID`. On a heap of 384 MiB, the third or fourth session ended the gateway.

**Cause.** A session keeps each cancel's `OrigClOrdID` until the outcome. For a copy whose outcome had already come, nothing removed it. And only tapes counted towards the
gateway's budget for sessions, so names that were on no tape were free.

**Fix.** All of `TargetNames` counts towards that budget. The names of copies are kept apart, and the oldest go beyond 8 MiB. They cannot go when funds answers, since the
outcome of the first copy may still be on its way.

**Cost.** If over about 40,000 resent cancels wait for a shard, the rejects of the oldest give the order's present name in place of the one that was sent.

**Tests.** `FixMemoryTest` and `TargetNamesTest`.
