# A site that a restore had ended paid again after a restart

**Found by** a model tester, on real processes.

**How it showed.** The old site, whose standby was detached, read the verdict and stopped. It was restarted with the witness away, and paid beside the restored venue.

**Cause.** The verdict was only in memory, and a site with a detached standby needs no lease.

**Fix.** A member keeps it in its data folder's `ended/`, and tells the others (`SiteEnd`). So `detach --force` no longer revives a site that has read of a promotion either.

**Test.** `SiteEndingsTest.oneMemberThatReadsOfARestoreEndsADetachedSiteForGood` and `aSiteThatHasReadOfAPromotionCannotBeRevivedByForce`.
