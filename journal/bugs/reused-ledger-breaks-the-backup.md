# `backup --reuse` wrote a broken backup that passed its check

Found by a model tester that had not written the code.

**How it showed.** The earlier backup was of a history that a restore had undone, or its ledger ended past the new backup's snapshot. The restored venue had 0 of 2,500 trades, or its settlement never started.

**Cause.** The earlier backup's sealed segments were linked first, on the strength of the cluster's id. If they reached past the snapshot, nothing was read from the cluster, so no chain was ever compared.
The check looked at each file by itself.

**Fix.** Segments are shared only up to the snapshot, and the cluster must accept the chain at their end. `BackupCheck` holds each snapshot against its log and the backup's stamp, both
when a backup is written and when it is read. A restore now starts settlement's log at the snapshot's segment, so a backup of 0.4.0 whose ledger is merely too long can be restored.

**Test.** `BackupTest.onlyTheLedgerOfThisHistoryAndUpToTheSnapshotIsReused`.

**Cost.** One more segment is read for each service.
