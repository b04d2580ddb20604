# An ancestor's archive passed for the old cluster's

**Found by** a model tester, on real processes.

**How it showed.** A restored venue's backup was restored while its storage was away. That opened with no override, and both paid.

**Cause.** The notice went to the archive of the cluster before, and any archive was enough.

**Fix.** If neither a restored venue's own archive nor a named one is in reach, the next opens only on the operator's word.

**Test.** `PredecessorsTest.anAncestorsArchiveDoesNotPassForTheOldClusters`.
