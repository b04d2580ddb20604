# A move to a bucket passed a ledger with a hole

**Found** by a model tester that tried to break the fixes of backups and restores, on real processes.

**How it showed.** With an old ledger file missing from the folder, `archive --bucket` exited with 0, after which the folders may be deleted.

**Cause.** It looked only at the ledger's end.

**Fix.** It looks at the end of every file. It does so after the switch, so that a venue with a gap for good can move.

**Test.** `BucketRestoreTest.aRestoredVenueMovesWithItsBackupsOrStaysInItsFolder`.
