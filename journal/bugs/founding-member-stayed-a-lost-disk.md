# A new partition's member counted as a lost disk for good

**Found by** the simulator, in growth seed 2000008 at `e460e683`. The seed passed again after a rebase, so it was traced on that commit.

**How it showed.** One member of a new partition got an empty disk, and all three lost power. They stayed down, saying that two had lost their logs.

**Cause.** Another member had lost its log while it was still copying, before the fork, and had marked that on disk. Only a recovery clears the mark, and a member that founds its group skips the recovery.

**Fix.** Founding clears the mark.

**Test.** `GrowthTest.aLogThatWasLostBeforeTheForkDoesNotCountAgainstALaterLoss`.
