# A backup took an old archive that was only away for a gap in the ledger

**Found by** a model tester, who tried the fix that [passes over a gap](gap-in-the-ledger-stopped-every-copy.md). That fix caused it.

**How it showed.** A restored venue restarted while the old archive, which it had yet to copy, was away. `backup --to` exited with 0, and its restore listed none of 4,000 trades.

**Cause.** The twins say that they lack such entries, and that was taken for a loss.

**Fix.** The backup fails while the archive has yet to inherit the ledger. The command's folder tells that, so a host that cannot see the venue's archive may refuse a real gap too.

**Test.** `ScheduledBackupTest.aLedgerThatIsOnlyAwayIsNoGapToABackup`.
