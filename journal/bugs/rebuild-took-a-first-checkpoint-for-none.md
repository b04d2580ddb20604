# A rebuild took a shard's first checkpoint for no snapshot

**Found** by a model tester, on real processes.

**How it showed.** Both twins lost their snapshots and kept their trimmed logs. `shard rebuild` got no further than 1970, and the twins copied the snapshot from each other without end.

**Cause.** The only checkpoint was from before the shard's first order, so it was at position 0 of its log. `StartupFiles` took that position for "no snapshot".

**Fix.** It looks whether there is one. A rebuild from the venue's very start, with no checkpoint and no backup, still needs the trimmed logs moved away, and its failure now says so.

**Test.** `LostShardTest.twinsThatLostOnlyTheirSnapshotsAreRebuiltFromACheckpointBeforeTheFirstOrder`.
