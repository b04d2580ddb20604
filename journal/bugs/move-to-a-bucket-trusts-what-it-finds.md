# `archive` succeeded on an unmounted folder, and a restored venue took the old one's bucket

Found by a model tester that had not written the code, by reading. The tests below stage both.

**How it showed.** With the folder's storage away, `archive` copied nothing and succeeded, which is the signal to delete the folder. And a restored folder that
was copied over an old one kept its `credentials/archive.toml`, so that host's processes used the undone history's objects.

**Cause.** An unmounted folder looks empty. The file did not say which history it was for.

**Fix.** After the upload, the bucket must reach where this host's twins have trimmed the ledger. In a restored venue the file names the history, and any other is refused.

**Tests.** `BucketMoveTest.theLedgerAndTheFundsLogMoveFromAFolderAndAreReadFromTheBucket` and `aFileThatGrewAfterItsFirstUploadIsInTheBucketWhole`.

**Limit.** A host with no settlement twin cannot tell that its own folder of the funds log is away. The backup that the manual asks for afterwards covers that.

**Cost.** A restored venue's `credentials/archive.toml` has to name its history.
