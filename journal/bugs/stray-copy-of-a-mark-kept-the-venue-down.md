# A stray copy of a file kept the venue down

**Found by** a model tester, on real processes.

**How it showed.** With a `.bak` copy of the mark in the archive's `owner/`, no process started: "the archive belongs to another site or cluster".

**Cause.** Any name that began with `site-` counted as a mark. By reading, five other listings trusted a prefix or a suffix, or took every name for a folder: the archive's `visits/`, `watched/` and `inherited/damaged/`,
the witness's payout log, and an operator's `pending/`.

**Fix.** Each takes only the names that the venue gives.

**Test.** `ArchiveOwnerTest.strayFilesAmongTheMarksAndVisitsArePassedOver`, `MarkKeeperTest.aStrayCopyOfItsMarkIsNoMark`, `PayoutFilesTest.strayFilesAreNoPartOfALog` and `PendingActionTest`.
