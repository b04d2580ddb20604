# A lagging member's snapshot cost another its intact log

Suspected by a model reviewer of [an earlier fix](older-snapshot-costs-an-intact-log.md), and staged by another model.

**How it showed.** A member that had lost only its snapshots asked one whose log ended before its own began. It took that older snapshot, dropped its log, and counted as a lost disk.

**Cause.** A peer held its snapshot back only if it could take a later one at once.

**Fix.** It also does while its log is shorter, or not open. The member then asks the third, or waits until this one has caught up.
A peer that holds the position, but does not know it to be committed, still gives what it has: it may need the asker's vote to learn more, and both would wait for ever.

**Test.** `FetchedSnapshotTest.aLogThatBeginsAfterTheOthersSnapshotIsKeptAndGetsALaterOne`.

**Cost.** None.
