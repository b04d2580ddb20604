# With no record of requests, a shard could not always be rebuilt from a backup

**Found by** a full test run, in `ShardRebuildTest`.

**How it showed.** With `archive_funds_days = 0`, `shard rebuild --from` said that the archived funds log goes on from no snapshot. With snapshots far apart, it said so in the one run that was made.

**Cause.** The archive was kept from the segment in which the backup ends, which is all that a restore needs. A lane's snapshot in the backup is older, and could lie in an earlier segment.

**Fix.** A backup also pins where its own funds log starts. Like the older backup's log, that gives way to a full disk.

**Tests.** `BackupPinsTest.aBackupsStartIsKeptButIsNoBackupOfTheArchive`, and `ShardRebuildTest`, unchanged.
