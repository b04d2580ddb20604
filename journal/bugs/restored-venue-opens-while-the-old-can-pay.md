# A restored venue opened while the old one could still pay

**Found by** model testers, from reading.

**How it showed.** In four ways: with no old archive known; from a backup older than `standby init`, beside the promoted standby; 6 s into a lease of 10; and while one stalled listing blinded each old member for 30 s. A fifth was seen on real processes: from a detached standby's archive, whose live site needs no lease.

**Cause.** What could not be told was taken for stopped, and the wait ignored the lease.

**Fix.** With no archive, or only a detached standby's, opening needs `venue end-old-cluster --without-notice`. That reverses [an earlier choice](../fencing-an-old-history.md), and adds a step to the runbook for a lost region. The live site notes each standby in its archive (`PairNotes`). A venue that had one waits 17 s in place of 6, and a standby that its fence holds grants no lease. A look that has taken 1 s no longer holds up the next.

An old cluster that reaches neither its archive nor the witness, and needs no lease or has it from its standby, still trades on.

**Test.** `PredecessorsTest`, `FenceTest.looksThatHangHideNoNotice` and `StandbyTest.noBackupFromBeforeTheStandbyOpensBesideItOnceItIsPromoted`.
