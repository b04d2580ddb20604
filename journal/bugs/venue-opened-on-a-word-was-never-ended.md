# A venue that opened while the old archive was away was never ended

**Found by** a model tester, on real processes.

**How it showed.** A restored venue opened with `--without-notice`. The old archive came back, and was restored again. Both venues paid.

**Cause.** The first tried only once to sign there.

**Fix.** Its members go on trying every old archive, also those that `restore` did not reach (`LateNotices`). In one that comes back they sign, and post the old cluster's notice. Until then they heed a later history's notice there as in their own, so a venue that was stopped meanwhile does not start. They write only where this venue's marks are, since another may have taken the path.

**What no fix can close.** If the archive comes back only where the first venue cannot reach it, the two share nothing, and the second restore sees exactly what a first would. Refusing it would refuse every restore. That is what the operator vouches for. A standby that takes the first venue over [does not try those archives at all](promoted-standby-forgets-an-archive-that-is-still-owed.md).

**Cost.** `--without-notice` now ends an old cluster that can be told. While an old archive hangs, a member's start takes up to 10 s longer.

**Test.** `PredecessorsTest.anOpenVenueSignsAnOldArchiveThatComesBack` and the two after it, and `OldClusterTest.aVenueThatTheOldArchiveNeverLearntOfIsEndedByALaterRestore`.
