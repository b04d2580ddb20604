# A new partition's leader stops at a pause that an operator has ended

**Found** by the fresh seeds for release 0.7.0: `sim --seed 900904810576 --everything --fix`, at `ba7d9e0a9`. It was never seen on real processes.

**How it showed.** The leader of a partition that had just been added stopped with `cannot accept missingValue`. Nothing was lost.
By reading, each next leader stops too, until one has taken the shard's next report of the pair's phase.

**Cause.** When an operator ends a breaker's pause, partition 0 notes the phase with an end of zero until the shard reports. The shard was down, and the new partition was forked with that note.
Once the pair was open, `Prompts` took the pause for overdue, and put its end into a map in which zero means that there is no entry.

**Fix.** An end of zero is passed over. The operator's prompt ends that pause.

**Test.** `AuctionSeedsTest.aPartitionThatIsForkedJustAfterAPauseWasEndedGoesOn` is the seed, so a change of timing may take its story away.
