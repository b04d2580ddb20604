# A funds member acknowledged into deleted files

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With its `log/` removed, a running member was still live after 20 s and 40 orders, and counted as a copy.

**Cause.** Writes and syncs to a deleted file succeed, and nothing looked before the next routine check.

**Fix.** Every log lists its folder once a second. A missing older file is mended at once. If the file being appended to is gone, the process stops, and its next start treats the log as lost.

**Tests.** `StoreTest.stopsOnceTheFileThatItAppendsToIsDeleted` and `repairsAnOlderFileWithinSecondsOfItsDeletion`.

**Cost.** One listing of a folder a second, for each log.
