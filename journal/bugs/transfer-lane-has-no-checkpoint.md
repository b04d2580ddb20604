# The transfer lane could not be rebuilt before the first backup

**Found by** a model tester, after an upgrade from 0.5.0.

**How it showed.** With both twins of `transfers` lost, `shard rebuild` found no snapshot from which the archived log goes on, and asked for a restore.

**Cause.** An upgraded venue's archive lacks the start of the funds log, so a lane needs a snapshot. Shards have checkpoints in the archive, for `history`. The transfer lane had only backups, and the first comes after ten minutes.

**Fix.** It has checkpoints too. Its state is empty, so they cost next to nothing.

**Test.** `LostShardTest.everyLaneIsRebuiltWithNoBackupThoughTheArchiveLacksTheLogsStart`.

**Later.** A model found by reading that a restore left those checkpoints behind. It now inherits them (`EarlierRecordTest.theTransferLanesCheckpointsAreInherited`).
