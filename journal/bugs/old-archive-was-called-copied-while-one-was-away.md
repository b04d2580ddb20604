# An old archive was called copied while another was away

**Found by** reading, and then staged in a unit test.

**How it showed.** A restore named two hosts' archives, of which one lacked a file of the ledger. With the other away, the background copy marked `ledger` as done, so `kestrel archive` no longer asked for the old archives to be kept.

**Cause.** An archive that cannot be reached counts as empty, and nothing said what there should be.

**Fix.** The restore notes how many segments it found. With fewer in reach, and a hole among them, nothing is copied yet.

**Not taken.** Waiting until every old archive answers. Each new host may see only its own.

**Tests.** `EarlierRecordTest.aFolderIsNotCopiedWhileTheOnlyArchiveWithOneOfItsFilesIsAway` and the next.

**Cost.** If the only copy of a file is lost before it has been copied, backups wait until the operator says so.

**Later.** [The count was not enough](old-archive-was-called-copied-without-its-oldest-files.md).
