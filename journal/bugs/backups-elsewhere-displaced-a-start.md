# Backups elsewhere displaced the start of the archive's own

**Found by** a model, by reading, and staged in a unit test.

**How it showed.** With `archive_funds_days = 0`, two `backup --to` let the archive drop the log between its own backup's snapshots and that backup's end. `shard rebuild` could then not use that backup.

**Cause.** Backups' ends were pinned for each twin, but their starts under one name, of which the last two are kept.

**Fix.** Starts are pinned for each twin too, and are kept for as long as its ends are.

**Test.** `BackupPinsTest.theStartOfTheArchivesOwnBackupOutlivesLaterOnesElsewhere`.

**Cost.** That stretch of log stays in the archive.
