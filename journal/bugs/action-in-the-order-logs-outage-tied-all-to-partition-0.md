# After an action in the order log's outage, no partition traded without partition 0

**Found** by a model tester that had not written the code, who killed the order log, froze an account, killed partition 0 and started the order log again.

**How it showed.** Partition 1 was whole and led, and accepted orders and cancels that got no result until partition 0 was back. Its reads failed.

**Cause.** While matching was stalled, a partition took a version of the venue that the order log did not have, so that a freeze would take effect. Its batch then relied on partition 0's, and the order log held back that batch and all after it.
Any version did that, also one that partition 0 made by itself.

**Fix.** A partition takes only versions that have been ordered. Meanwhile it obeys what a later one stops, within its own version, as it does a [stopgap](../stopping-without-partition-0.md). That relies on nothing.
If the later one differs only in what runs where, it answers as if it had it, so a halt and the commands that tend machines still return.

**Not taken.** Letting the order log pass such a batch. A shard could get an order ahead of its pair's listing, and a restore could keep a version in one partition that partition 0 never had.

**Cost.** `venue open` does not return while the order log is away.

**Tests.** `AbsentOrderLogTest.aFreezeHoldsAndTiesNobodyToPartitionZero` and `aHaltReturnsAndHoldsThoughPartitionZeroIsLostBeforeTheOrderLogHasIt`.
