# A resent FIX cancel was swallowed by another session's

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** Two sessions of one account counted their cancels from 1. The second's copy got no answer, and its mass cancel was "accepted" while its order stayed.

**Cause.** A copy's `duplicate_id` was taken for a repeat, because a copy could name another target than its first once an alias had gone.

**Fix.** Names now outlast every copy that could use them, so `duplicate_id` is believed.

**Tests.** `FixNamesTest.aCopyUnderAnotherSessionsClOrdIdIsADuplicate` and `aCopyThatNamesAnEarlierReplaceGetsNoSecondAnswer`.

**Cost.** Names are kept for longer.
