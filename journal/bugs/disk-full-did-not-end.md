# `disk_full` did not end

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With a budget of 400 MiB, orders were still refused once every consumer had caught up, also after a restart. And while a disk was short, a twin on a narrow link never got a snapshot.

**Cause.** Funds kept up to five spare segments whatever its budget, and only new entries use them up. Snapshots come twice a second while a disk is short, and each was deleted under the fetch.

**Fix.** Spares take at most a sixteenth of the budget, and any more are deleted at a start. A snapshot that is being copied stays until 10 s after its last piece, and counts as used disk.

**Cost.** With a budget under 1 GiB and the default segments, funds writes no files in advance, and its syncs are slower.

**Tests.** The simulator's drill `FULL_BUDGET`, `LogTest.deletesSparesThatItMayNoLongerKeep` and `StoreTest.aSnapshotOutlastsItsSuccessorsWhileItIsBeingCopied`.
