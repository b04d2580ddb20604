# `force-recover` never read the ledger

Found by a model tester that had not written the code.

**How it showed.** Up to 55 settled trades were neither kept nor listed. A saved snapshot of settlement was ahead of the funds log, and killed the restored venue with `broken invariant`.
With two partitions, `restore` named a time after a withdrawal that it undid. The list had no account for a freeze, no trade for a reversal and no reference for a transfer.

**Cause.** Only the lanes' logs were asked what funds had committed. Each service writes by itself, so after a crash the ledger, or a sound partition's feedback, can be ahead of them.
The backup had one stamp, which stood both for its last entry and for how far it is whole.

**Fix.** The ledger and the sound partitions' feedback move the cut as the lanes do, and the ledger's records are listed where no lane has them. A snapshot of settlement is kept only if it is
within the part of each lane's log that is kept. The first try went by its stamp, which says nothing of the later entries without trades that it has passed. The manifest has a second stamp, the earliest possible loss, which `restore` prints. The list has the operation in full, the reference and the fees.

A model tester found that the first version failed for good once a sound partition had replaced its snapshots, since it looked for one from before the loss. It now starts from the earliest that the log goes on from (`DerivedLogsTest`).
A test of that on real processes was given up: an idle partition takes no snapshot for its empty entries, so the case could not be staged without timing.

**Tests.** `BackupTest.aForcedRecoveryListsWhatOnlyTheLedgerHoldsAndSavesNoneOfIt`, `aForcedRecoveryKeepsNoSnapshotOfSettlementThatHasPassedALostOrder` and `aForcedRecoveryClaimsNoTimeAfterWhatAPartitionMayHaveLost`. The cut by feedback was found by reading, and has no test of its own.

**Cost.** The manifest has version 2. The list has three more columns, at its end.
