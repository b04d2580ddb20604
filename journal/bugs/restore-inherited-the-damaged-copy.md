# A restore inherited the damaged copy of a ledger file

**Found** by a model tester, on real processes.

**How it showed.** One host's archive had a bad byte. `restore --archive BAD --archive GOOD` exited with 0, `trades` then failed, and `archive` called no old archive needed.

**Cause.** The largest copy was taken, or the first of equals, and nothing verified it.

**Fix.** `SegmentCopies` reads each stretch from a copy whose checksums follow on, for the restore, its check and the background copy. A checkpoint is taken from a copy that is intact.
A file that no copy in reach has whole is marked, and `archive` names it until it can be read.

The same tester read that `shard-N` and `checkpoints/shard-N` shared one mark of being copied, so that either passed for both. Each now has its own.

**Test.** `EarlierRecordTest.eachPartOfAFileIsTakenFromACopyThatVerifies`, `anOldArchiveIsNeededWhileOnlyADamagedCopyWasInReach` and `copyingAShardsCheckpointsDoesNotPassForCopyingItsLog`.
