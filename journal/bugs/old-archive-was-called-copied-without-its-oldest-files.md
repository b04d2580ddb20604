# An old archive was called copied without a log's oldest files

**Found by** a model tester, on real processes. A model found the other two ways by reading.

**How it showed.** A restore named two archives. The only one with a shard's oldest files was away, and `kestrel archive` soon stopped asking for it.

**Cause.** What there should be was inferred from a count of files, and a missing start passed for expiry. The count also missed a file that only the absent archive had whole.
And a log's very first file stood for all of it, though a twin that fills its archive from the other's begins with that file.

**Fix.** The restore notes the positions that it found (`PositionRanges`). A log is marked as copied only once the new archive by itself holds them. Its index and checkpoints wait for that too.
Only the new venue's own expiry excuses a part: its mark of what it dropped, or a first file whose days are over.

**Not taken.** Believing an old archive's mark of what it dropped. One host may have dropped files for want of room that another still has.

**Tests.** `EarlierRecordTest.aRecordIsNotCopiedWhileTheOnlyArchiveWithItsStartOrAllOfAFileIsAway` and the two after it.

**Cost.** A restore asks for the size of each file that it leaves to the venue. In a bucket that is one more listing.
