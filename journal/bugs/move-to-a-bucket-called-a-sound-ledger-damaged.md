# A move to a bucket called a restored venue's sound ledger damaged

**Found** by a model tester, on real processes.

**How it showed.** `archive --bucket` advised removing the only copy of a ledger file. It had already written `archive.toml`, so the venue started on a bucket without that file.

**Cause.** A restore archived the backup's files with the zeros that fill a log's last page, and the move took the last file's size for its end.

**Fix.** A restore leaves the padding out, and the move accepts it from earlier ones. `BucketMove` switches only after the upload. A rerun knows its own bucket by the owner's mark.
The move also takes along the backups, and the marks of what has been inherited, which it left behind.

**Test.** `BucketRestoreTest.aRestoredVenueMovesWithItsBackupsOrStaysInItsFolder`.
