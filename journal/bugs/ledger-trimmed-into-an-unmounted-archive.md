# The ledger was trimmed into an archive that was not mounted

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** Settlement wrote into the empty mount point, and trimmed its log. With the storage back, `trades` failed.

**Cause.** A segment counted as archived once it read back, wherever that was.

**Fix.** A segment is stored only where the one before it is, which is checked before and after. A mark of how far the copy has archived covers a log that still starts at 0. A twin whose archive
is away does not fill another's from its log. When a gap is found, what the log still has is archived again before it is trimmed.

**Not taken.** Stopping at any gap. One flipped bit in a shared archive, with no backup, would then stop the venue for good.

**Cost.** A new twin with an archive of its own trims nothing until it has copied the other's.

**Tests.** The drill `ARCHIVE_AWAY`, and `WholeCopiesTest`.
