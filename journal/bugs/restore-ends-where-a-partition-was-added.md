# A restore lost all that followed `partition add`

Found by a model tester that had not written the code, starting from a caveat in the manual.

**How it showed.** A backup, a trade, `partition add`, ten more trades, and a restore: 1 of 11 trades came back. Nothing had asked for a new backup.

**Cause.** A new partition archived nothing until a backup named it, and a restore stopped at a fork, having nothing to start the new partition from.

**Fix.** For a backup from before it, a partition's log is needed from its fork, so its members hold and archive that. A restore follows each fork as the
members did: it saves a snapshot of the old partition just before it, loads that as the new one, and appends the fork and the same first entry. The
members' addresses come from the venue in that snapshot. A replay that ends between a fork and its announcement finishes the split.

Replaying the new partition from the backup's own snapshot would be simpler, and is wrong for a partition of a partition: its machine takes the old
half's side at every earlier fork.

Two more came from reading. `restore` was silent when one partition's archive ended before the others', although their later entries are dropped. It now names that
partition and both times. And it read the archive twice, once to print a time and once to copy, and an archive that had shrunk meanwhile gave less than was printed. That now fails.

**Tests.** `RestoreTest.itGoesOnAcrossEachPartitionThatWasAddedSinceTheBackup`, `StandingTest`, `ArchivedLogsTest`.

**Cost.** A new partition holds its log while the archive is away, as the others do. A venue that added a partition under 0.4.0 after its last backup has a gap,
which now raises `archive_damaged` until the next backup.
