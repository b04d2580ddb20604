# A rebuild goes back behind a gap in the funds log

**Found by** a model tester, on real processes.

**How it showed.** An old file of the archived funds log is damaged, and a new backup is taken, from which the log is whole. Both twins of a shard are lost soon after that backup.
`shard rebuild` passed over it for an older checkpoint, replayed up to the damage and stalled, on every run and also with `--from`. The shard stayed down. Nothing was lost or answered wrongly.

**Cause.** `OldSnapshots.isFollowed` asked only for the first entries after a snapshot. `choose` prefers an older snapshot in two cases: the latest is younger than `resume_grace_ms`,
or it lies past the end of the shard's record of orders.

**Fix.** A member does not count as going on from a snapshot if it reports a gap (`ServiceStatus.lost`) between that and the start of its own log. With no snapshot after the gap, the command refuses and changes nothing.

**Test.** `LostShardTest.aRebuildDoesNotGoBackBehindAGapInTheFundsLog`.

**Cost.** The later snapshot may leave a gap in the record of orders, and clients that were behind may lose their cursors.

**The rest, fixed in 0.7.0.** A member knows of a gap once it has scrubbed the place, or a read has failed. If none had, the first run still stalled, which made the gap known, and only a second succeeded.
The command now watches for such a gap while it replays, and chooses again for the lanes that it cuts off. Each round rules out a snapshot, so it ends. The test has both cases.
Reading the whole stretch before choosing was the other option, but it would make every rebuild read its log twice.
