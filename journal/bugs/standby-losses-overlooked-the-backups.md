# `standby losses` listed nothing if the archive kept no days

**Found by** a model tester, on real processes.

**How it showed.** The old site had `archive_funds_days = 0`, and its shards took two snapshots after the standby's last entry. After a forced promotion, `standby losses` failed with no row, and asked for an archive that was there.

**Cause.** The lost trades are made again from each shard's state before the cut. The command looked for that in the twins' snapshots and the archive's checkpoints, which this setting turns off. It then replayed from the log's start, which had been trimmed. It never looked in the archive's backups, although the archived log is kept from those on.

**Fix.** It also takes the snapshots of the backups, the latest first. They come after the checkpoints, which are more frequent, unless the setting is 0: any checkpoints are then from before it, and no log follows them. Backups thus also stand in for damaged checkpoints.

**Not done.** With that setting the archive keeps two backups. If the old site takes both after the standby's last entry, it has no state from before the cut, and the command still fails. The promoted site's archive could give that state, but its log differs after the cut, so the reader would need to know which source may serve which stretch.

**Cost.** One read of each backup's manifest.

**Test.** `StandbyPromotionTest.lostTradesAreMadeAgainFromABackupIfTheArchiveHasNoCheckpoints`.
