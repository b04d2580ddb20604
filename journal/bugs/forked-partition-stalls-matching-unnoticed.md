# Orders were accepted while a forked partition stalled matching

Found by a model tester that had not written the code.

**How it showed.** Two new members were paused just after the fork. The old partition went on accepting orders, which nothing could match.

**Cause.** Leaders watched the partitions that clients know of. Shards wait for a new one from its fork.

**Fix.** They watch a forked partition too, once its head start is over.

**Test.** `GrowthTest.whileTheNewPartitionIsDownJustAfterItsForkTheOldOneRefusesOrders`.
