# `restore` said that trades were left out, and kept them

**Found by** a model tester: 463 trades from the 10 s after the time that it named.

**Cause.** The sentence dates from before the order log, when all partitions stopped where the shortest did. Now the others go on as far as the order log, and only what follows that is left out.

**Fix.** It names the time up to which the others are kept.

**Test.** `ArchivedLogsTest.theShortfallNamesTheTimeUpToWhichOtherPartitionsAreKept`.
