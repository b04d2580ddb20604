# A restore dropped the record of orders

**Found by** a model tester that had not written the code, on real processes. No release had the record.

**How it showed.** After a restore, `history` could not tell of an order that was minutes old, although the old archive had it.

**Cause.** A restored venue archives in a folder of its own, which began with its backup's logs.

**Fix.** The new archive inherits the old one's requests and checkpoints from before the backup's logs (`InheritedFiles`). The file that holds the
backup's first entry is cut there, since its rest may have been undone. An archive counts if its chain at that entry is the backup's.

**Test.** `OrderRecordTest.aRestoredVenueKnowsTheOrdersFromBeforeItsBackupAndNoneThatItUndid`, which deletes the old cluster first.
