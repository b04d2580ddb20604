# A rebuild goes back behind a gap in the funds log

**Open. Found by** a model tester, on real processes.

**How it shows.** An old file of the archived funds log is damaged, and a new backup is taken, from which the log is whole. Both twins of a shard are lost soon after that backup.
`shard rebuild` passes over it for an older checkpoint, replays up to the damage and stalls, also with `--from`. The shard stays down. Nothing is lost or answered wrongly.

**Cause.** `OldSnapshots.isFollowed` asks only for the first entries after a snapshot. `choose` prefers an older snapshot in two cases: the latest is younger than `resume_grace_ms`,
or it lies past the end of the shard's record of orders.

**Tried.** `isFollowed` was changed to refuse a snapshot that lies before one of a member's known gaps (`ServiceStatus.lost`). That was written with a test, but neither was run: the test machine was overloaded until the release's last changes were due.
It would also be only half a fix. A member knows of a gap once it has scrubbed the place or a read has failed, so a first run could still stall. The replay would have to choose again when a gap turns up.

**Way out.** Move the archive's `checkpoints/` aside and run the command again, which worked in the tester's one try. It is in the [runbook](../../docs/runbooks.md#both-twins-of-a-shard-are-lost). That older backups must go aside too is from reading.

**Case.** `verify/known-issues/cases/slow/rebuild-goes-back-behind-a-gap-in-the-funds-log.py`.
