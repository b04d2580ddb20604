# A backup's settings had no checksum

**Found by** a model tester, on real processes.

**How it showed.** One flipped bit made `shards = 2` into 3 in `saved-cluster.toml`. `audit` and `restore` exited with 0, and the new folder had that value, although the backup before was sound.

**Cause.** Only snapshots and logs were verified.

**Fix.** A backup lists the checksums of its text files (`BackupSettings`). One with no such list, as of an earlier release, passes as before.

**Test.** `BackupTest`, where a backup's cluster file is edited.

**Cost.** Whoever edits a backup must delete its `checksums`, as the message says.
