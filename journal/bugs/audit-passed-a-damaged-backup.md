# `audit` passed a damaged backup

**Found** by a model tester, on real processes.

**How it showed.** One byte of the archive's latest backup was bad, and `audit` exited with 0.

**Cause.** Nothing read `backups/` between a backup and a restore.

**Fix.** `audit` checks the last two as a restore would. It does that on its own host, so it sees none where the archive is not mounted.

**Test.** `ScheduledBackupTest.aRestorePassesOverADamagedBackupAndLaterCopiesElsewhereCutNothingOff`.

**Cost.** With a bucket, each audit downloads two backups.
