# The audit could not finish under traffic once the archive was long

Found by a model tester that had not written the code.

**How it showed.** With an archive that took 10 s to read and a snapshot every 3 s, all four tries ended with `snapshot ... is no longer served`. With the bucket
away, it reported a violation where the manual says "not checked".

**Cause.** Each try chose its snapshots, then had the archives verified, and read the ledger before it reconciled. By then the snapshots and logs were gone.

**Fix.** Files are verified, and the ledger is read, before the cut for the replay is chosen. The ledger's check goes on from where it was, until what is left is short,
and a new try repeats neither. Reversals, which need a second read, are checked last. A ledger that cannot be read because its archive is away is listed as
not checked, and the services are still reconciled with each other.

**Tests.** `AuditTest.finishesAlthoughNoSnapshotOutlastsTheReadingOfTheLedger` and `aLedgerWhoseArchiveIsAwayIsNotCheckedAndTheRestIs`.

**Cost.** The ledger is no longer read beside the replay, so an audit takes about the sum of the two.
