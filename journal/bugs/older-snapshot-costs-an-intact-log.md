# Two members that had lost only their snapshots stayed down

Found by a model tester that had not written the code.

**How it showed.** Now and then, in a partition that had just been added, although the third member was whole. It did not show again on real processes, so the cause was found by reading, and staged.

**Cause.** A member took whatever snapshot a peer had. New members start from different snapshots, so that one could be from before its own log, which it then dropped. Two such members count as two lost disks. A log that ended just at the snapshot was dropped too.

**Fix.** The member says where its log begins, and a peer that has got so far first takes a later snapshot. A log that ends at the snapshot is kept.

**Test.** `FetchedSnapshotTest.aLogThatBeginsAfterTheOthersSnapshotIsKeptAndGetsALaterOne`.
