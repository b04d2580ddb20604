# A standby's backups pinned nothing

**Found** by a model tester, on real processes.

**How it showed.** With `archive_funds_days=0`, a standby took a backup, was promoted, and confirmed a withdrawal. `down` exited with 0, and a restore from its archive had the money back in the account.

**Cause.** Backups were known only from the log, in which a standby can write nothing. So the promoted site archived nothing until its next backup.

**Fix.** The [members' own pins](archive-dropped-the-log-after-its-own-backup.md) need no log, and outlast the promotion. A standby's `backup --to` is pinned there too, until there are two later backups.

**Test.** `BackupPinsTest`, whose members log nothing.
