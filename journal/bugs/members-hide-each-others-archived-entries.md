# Members that began a file of the archive at once hid each other's entries

Found by CI, in `GrowthRunbookTest.aNewPartitionKeepsOrdersAndBatchesFromBeforeIt`. Several earlier runs of the same commit had passed.

**How it showed.** On a sound venue, `audit` failed with `the archive of funds-1 on funds-5: it cannot be written to`.

**Cause.** A member that lost the race to begin a file began a second one, where the first then ended. A third member went on growing the first, and readers
no longer saw that part. Either its check of what it had written failed, and it called the archive failing for a second, or the archive had a gap until the next turn.
The failed run kept no note that proves this, but no other way to fail on a sound disk was found.

**Fix.** The loser grows the winner's file. A member whose entries are hidden all the same, as in a bucket, writes them again at once. It reads them back through a new listing.

**Tests.** `ArchiveTailTest.membersThatWriteAtOnceAllSucceedAndLeaveNoGap` and `aMemberWhoseEntriesAnotherHidesWritesThemAgain` interleave the members' calls of the disk by seed.
The first showed nothing while its members read 128 bytes at a time. The simulator runs a worker's task in one step, so it cannot reach this.

**Cost.** One more listing and one sync of the folder for each turn, about once a second.
