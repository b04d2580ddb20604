# Two members that once started without their snapshots stayed down

Found by reading, by a model tester that had not written the code.

**How it showed.** A member with a trimmed log and no `snapshots/` recorded that it had lost its log. With two such members the partition rightly had no leader, but it had none
after their snapshots were put back either, or after each had fetched one that its log went on from.

**Cause.** The record was made as soon as the snapshot was missed, although the log was untouched. Only a recovery removes it, and two members that have it cannot recover.

**Fix.** It is made just before a fetched snapshot replaces the log. Until then the member says the same to the others, but keeps nothing of it.

**Tests.** `ConsensusTest.twoMembersWhoseSnapshotsWereAwayForOneStartCountAgainOnceTheyAreBack`, and `FetchedSnapshotTest.aTrimmedLogWithNoSnapshotCountsAsLostOnlyIfItIsReplaced`.

**Cost.** None.
