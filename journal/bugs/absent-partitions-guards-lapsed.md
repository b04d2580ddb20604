# An absent partition's limits by value and expiries lapsed

**Found by** a model tester, on real processes.

**How it showed.** With its partition killed, a maker with a limit of 500 filled 1,600 on four shards. An order of that partition was still in the depth 5 s after its expiry time.

**Cause.** Both were left to the account's own partition. The order log stood in for timers, and for nothing else.

**Fix.** [The other partitions stand in](../standing-in-for-a-partition.md), which has the options and the cost. It waits for `upgrade finalize`.

**Test.** `AbsentPartitionTest` of the simulator, and `QuoteRulesTest` for a trip that comes after a new setting.
