# An aborted split's copy that had lost its snapshots never rejoined

Found by a model tester that had not written the code, on real processes.

**How it showed.** A member was replaced by a machine that still had [another partition's log](aborted-splits-copy-overrules-a-partition.md), and no snapshot. It waited for one from its two live peers, and the partition stayed on two members.

**Cause.** It asked for a snapshot from where that log began, beyond the end of their own. Since [an earlier fix](lagging-members-snapshot-costs-an-intact-log.md) both took themselves to be lagging, and held theirs back.

**Fix.** A leader does not. Only committed entries are trimmed, and it has them all, so a log that begins beyond its own is not its partition's. A leader that has been deposed unawares can cost the asker its log, which then counts as a lost disk, and is safe.

**Test.** `GrowthTest.aLongerCopyThatAnEarlierTryLeftIsReplacedThoughItHasLostItsSnapshots`. The simulator knows a log by its name alone, so it takes the new partition for a fork if that grows as long as the aborted copy. The test keeps them far apart.

**Cost.** None.
