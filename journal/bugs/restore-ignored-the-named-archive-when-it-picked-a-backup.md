# A restore ignored the named archive when it picked a backup

**Found by** a model tester, on real processes.

**How it showed.** One byte of the funds log was damaged in an archive, in the part that its backups leave to it. `restore --from ARCHIVE --archive OTHER` called every backup damaged, and asked for the archive that it had been given.

**Cause.** The restore, and the check that picks its backup, each had a list of archives to read. The check's had only the backup's own.

**Fix.** Both take the list from `BackupCheck.archivesFor`. A named path that is no archive fails the command, and is not blamed on the backup.

**Test.** `BackupCostTest.aBackupLeavesTheFundsLogToTheArchiveAndOutwaitsSettlementsLag`.
