# A restored venue took the old sites' verdict for its own

**Found by** a model tester, on real processes.

**How it showed.** A venue that had had a standby was restored and opened. After a restart it said that it had moved to another site, and stayed down.

**Cause.** A member replays from the backup's snapshot, through venues that name the old pair. It read their witness, and kept the verdict that its own opening had written there.

**Fix.** `SiteLease` follows no venue of a history before the folder's.

**Test.** `SiteLeaseTest.aRestoredVenueThatReplaysThePairNeedsNoLeaseAndTakesNoVerdict`.
