# A quiet shard's expired archive was called damaged

**Found** by a model tester, on real processes.

**How it showed.** A bucket's lifecycle rule expired every object of a shard that had not traded for longer than `archive_funds_days`. Both twins noted damage, and `audit` exited with 3.

**Cause.** Expiry was judged by the files that are left. A folder always keeps its last, and a bucket does not.

**Fix.** Where a bucket has nothing at or before a position, the check passes over the entries that the copy's own log shows to have expired.

**Test.** `ArchiveReaderTest.aBucketThatHasDroppedAllOfAQuietLogLacksItOnlyIfItHasNotExpired`.
