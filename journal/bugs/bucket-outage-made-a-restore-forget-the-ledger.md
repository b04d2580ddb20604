# A short outage of the bucket made a restore forget the ledger

**Found** by a model tester that tried to break the fixes of backups and restores, on real processes.

**How it showed.** The bucket failed for 4 s while `restore` listed the old ledger. The command exited with 0, and the venue never got that ledger.

**Cause.** An old archive that cannot be reached counts as empty, so that a running venue outlives it. The restore went by the same rule, and took an empty folder for copied.

**Fix.** A restore fails instead, and can be run again.

**Test.** `EarlierRecordTest.aRestoreFailsIfAnArchiveStopsAnsweringBeforeItIsCopied`.
