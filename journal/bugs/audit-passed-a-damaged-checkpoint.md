# `audit` passed a damaged checkpoint

**Found** by a model tester, on real processes.

**How it showed.** A shard's only checkpoint had a flipped bit, and `audit` exited with 0.

**Cause.** Nothing read `checkpoints/` until a rebuild or `history` needed one.

**Fix.** `audit` reads each lane's latest, where it reads [the backups](audit-passed-a-damaged-backup.md). Earlier ones are not read, and one that is missing is not missed.

**Test.** The end of `LostShardTest.twinsThatLostOnlyTheirSnapshotsAreRebuiltFromACheckpointBeforeTheFirstOrder`.
