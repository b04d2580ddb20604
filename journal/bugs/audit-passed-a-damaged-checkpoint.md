# `audit` passed a damaged checkpoint

**Found** by a model tester, on real processes.

**How it showed.** A shard's only checkpoint had a flipped bit, and `audit` exited with 0.

**Cause.** Nothing read `checkpoints/` until a rebuild or `history` needed one.

**Fix.** `audit` reads them all, where it reads [the backups](audit-passed-a-damaged-backup.md). One that is missing is not missed.
Reading only each lane's latest was tried first, and failed the test. By reading, a twin that has just started stores a later one if the last has a damaged header.

**Test.** The end of `LostShardTest.twinsThatLostOnlyTheirSnapshotsAreRebuiltFromACheckpointBeforeTheFirstOrder`.
