# The archive dropped the log after its own latest backup

**Found** by a model tester, on real processes.

**How it showed.** With `archive_funds_bytes` or 0 days, two `backup --to` followed a backup into the archive. `down` exited with 0, and a restore from the archive had 2,000 of 27,000 trades.

**Cause.** Both kinds of backup shared the two places in the logged placement by which the archived log expires.

**Fix.** Each funds member also keeps `BackupPins` on its disk: the last two backups, by position in the log, in each settlement twin's archive. A backup ends only once a majority of each partition has them,
and members tell each other as they link. A member that knows of none, and sees `backups/` in its archive, drops nothing; that covers a new disk, and the folders of earlier builds.

Reading the pins from `backups/` was considered, but a funds host with an archive of its own has none. Logging them would not have served a standby.

**Test.** `BackupPinsTest`, `FundsArchivingTest.whatFollowsTheArchivesOwnBackupOutlivesLaterOnesElsewhereAndAFullDevice`, and `ScheduledBackupTest.aRestorePassesOverADamagedBackupAndLaterCopiesElsewhereCutNothingOff`.

**Cost.** With scheduled backups off, the archived log after the archive's last backup never expires.
