# `audit` passed backups that it had not read

**Found by** a model tester, in [the first fix](audit-passed-a-damaged-backup.md).

**How it showed.** Every backup was damaged, and `audit` exited with 0: while the bucket answered 503 for them, or whenever it ran on a host without the archive.

**Cause.** The command read them itself. A failure was only a line on stderr, and an empty folder passed for an archive with no backups.

**Fix.** A failed read is `not_checked`, also that of a manifest, which passed for damage. For each host whose archive the command does not see, a twin's process there reads the backups and checkpoints (`StoredStates`).

**Test.** `WholeCopiesTest.anAuditFindsADamagedBackupThatItsOwnHostCannotSee`.

**Cost.** A new message. Hosts that share storage which the command does not see each read it.

**Left.** Backups that are deleted whole show only in `backup_age_seconds`.
