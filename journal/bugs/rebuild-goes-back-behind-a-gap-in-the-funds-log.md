# A rebuild goes back behind a gap in the funds log

**Partly fixed. Found by** a model tester, on real processes.

**How it showed.** An old file of the archived funds log is damaged, and a new backup is taken, from which the log is whole. Both twins of a shard are lost soon after that backup.
`shard rebuild` passed over it for an older checkpoint, replayed up to the damage and stalled, on every run and also with `--from`. The shard stayed down. Nothing was lost or answered wrongly.

**Cause.** `OldSnapshots.isFollowed` asked only for the first entries after a snapshot. `choose` prefers an older snapshot in two cases: the latest is younger than `resume_grace_ms`,
or it lies past the end of the shard's record of orders.

**Fix.** A member does not count as going on from a snapshot if it reports a gap (`ServiceStatus.lost`) between that and the start of its own log. With no snapshot after the gap, the command refuses and changes nothing.

**Test.** `LostShardTest.aRebuildDoesNotGoBackBehindAGapInTheFundsLog`.

**Cost.** The later snapshot may leave a gap in the record of orders, and clients that were behind may lose their cursors.

**Left.** A member knows of a gap once it has scrubbed the place, or a read has failed. If none has, the first run still stalls, which makes the gap known, and the second succeeds. The tester's script went that way after the fix.
The replay would have to choose again when a gap turns up, and that was not tried. `verify/known-issues/cases/slow/rebuild-goes-back-behind-a-gap-in-the-funds-log.py` now asks that the first run succeed.
