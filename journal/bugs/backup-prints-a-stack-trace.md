# A command printed a stack trace when a log could not be read

**Found by** a model tester.

**How it showed.** With the archived ledger deleted, `backup --to` ended with a stack trace after its message.

**Cause.** Only the audit caught `Unreadable`, so the command line took it for a bug.

**Fix.** It is an expected failure of any command.

**Test.** `BackupTest.aLedgerThatCannotBeReadFailsTheBackupInOneLine`.
