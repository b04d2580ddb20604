# After a lost archive, no backup could be restored

**Found** by a model tester, on real processes.

**How it showed.** After the manual's recovery from a lost archive, each `backup` succeeded, and `restore` refused it: the ledger was missing at position 0.

**Cause.** The restore took the ledger's first block as proof that the right archive had been named.

**Fix.** It asks only that an archive has `ledger/`. It restores the balances, and names the gap. The check without `--dir` still fails on it.

**Test.** `EarlierRecordTest.aLedgerThatBeginsAfterAGapIsNamedAndOnlyOneThatIsNowhereIsRefused`, and `ScheduledBackupTest.onlyTheCheckReadsAllOfTheLedgerAndARestoreNamesALostStart`, which used to expect the refusal.
