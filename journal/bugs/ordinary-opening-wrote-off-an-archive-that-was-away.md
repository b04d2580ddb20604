# An ordinary opening wrote off an archive that was away

**Found by** a model tester, on real processes, in [an earlier fix](venue-opened-on-a-word-was-never-ended.md).

**How it showed.** A venue that still owed an archive its notice was restored in its turn, and its heir opened with no override. That archive came back and was restored too, and both paid.

**Cause.** A member that had posted the opening's notices took every debt for paid, though an opening does not try the archives that the restore found away. A backup in the archive also dropped their notes, if any other note was a bucket's.

**Fix.** Those debts stand, and their notes are kept.

**Cost.** While such an archive hangs or is unreachable, a member's start takes up to 10 s longer.

**Test.** `PredecessorsTest.anOrdinaryOpeningStillOwesAnArchiveThatWasAway`.
