# The ledger was trimmed into an archive that was not mounted

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** Settlement wrote into the empty mount point, and trimmed its log. With the storage back, `trades` failed.

**Cause.** A segment counted as archived once it read back, wherever that was.

**Fix.** A segment is stored only where the one before it is, which is checked before and after. A mark of how far the copy has archived covers a log that still starts at 0. A twin whose archive
is away does not fill another's from its log. When a gap is found, what the log still has is archived again before it is trimmed.

**Not taken.** Stopping at any gap. One flipped bit in a shared archive, with no backup, would then stop the venue for good.

**Second try.** Another model tester broke the first fix in two ways. With the hosts rebooted in turn, each twin filled its empty mount point from the other, which then passed. And an archive that had lost
its last segments for good was never written again, with no way out. `ArchiveGuard` now writes nothing where the archive's folder is missing, once the copy has used one. Deleting the mark ends the demand for the segment before.

**Cost.** A host's own archive that is lost whole, under a data folder that is not, is filled again only once the operator has made its folder.

**A mount point with an older `ledger/`** was left open here, and [the count of visits](mount-point-passed-for-the-archive.md) has closed it. It was staged for 0.6.0 on real processes, with a bind mount and one shared folder.
Nothing was written under the mount point, and with the storage back all 14,000 trades were there. With the counts deleted, as at the first start after 0.4.0, the ledger was still left alone. Funds then took the mount point
for its archive, and said so once the storage was back, as the manual says of a first start.

**Tests.** The drill `ARCHIVE_AWAY`, and `WholeCopiesTest`. The drill now unmounts in turn.
