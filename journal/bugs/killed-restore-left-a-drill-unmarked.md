# A restore that was killed at its end left a drill with no mark

**Found by** a model tester, from reading, and staged on real processes by a model.

**How it showed.** `restore --drill` was killed as soon as its `cluster.toml` was there. The folder started, and its members marked their archive as watched. A venue that was restored from that archive opened with no override, and paid beside the real one.

**Cause.** The command wrote the drill's mark after the cluster file, which is what makes a folder complete. A real restore noted its old archives as late, and without them its venue could open only on the operator's word, and signed nowhere.

**Fix.** `Restore` writes both before the cluster file.

**Test.** `OldClusterTest.aRestoreSaysWhomItsVenueEndsBeforeItsFolderCanBeStarted`.
