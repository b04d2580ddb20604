# Backups were ordered by their names

**Found** by model testers, on real processes.

**How it showed.**

- After two backups under a clock that was 40 days ahead, each later one deleted itself. A restore had 1 of 15,001 trades.
- `restore --until` chose a backup that was begun before that time and ended after it, and then refused it.
- One bad byte in the latest backup blocked a restore, although the one before was sound.
- A backup that was still being written was deleted once two later ones had finished, and twins that pruned at once failed each other's backups.

**Cause.** Pruning, the restore and the rebuild each listed `backups/` by name, which is the time on one host's clock. Funds went by the order of the announcements.

**Fix.** `BackupShelf` orders them by their manifests' stamps, for all of those. A restore checks each in turn, and takes the first that is sound. Whoever deletes a manifest deletes the rest,
and an unfinished backup goes only after an hour without a write. An upload is staged under another name, so one that was cut short does not look finished.

**Test.** `BackupShelfTest`, and `ScheduledBackupTest.aRestorePassesOverADamagedBackupAndLaterCopiesElsewhereCutNothingOff`.

**Cost.** A restore from an archive reads every manifest, and its chosen backup once more. Neither was measured.
