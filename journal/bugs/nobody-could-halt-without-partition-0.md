# Without partition 0 nobody could halt, freeze or revoke

**Found** by a model tester that had not written the code, who killed two members of partition 0 in a venue of two.

**How it showed.** `venue halt`, `pair state halted`, `account freeze` and `key revoke` each timed out after a minute, without naming the partition. The key that was to be revoked then traded for the account that was to be frozen.
With another partition away, a halt and a revocation took effect, and never returned.

**Cause.** Only partition 0 decides an action, and since 0.7.0 matching no longer waits for it.

**Fix.** The other partitions take such an action as a [stopgap](../stopping-without-partition-0.md), which has the options and the limits. A halt or a revocation waits for no absent partition.
A command that cannot be done without one names it after 5 s, and sends nothing.

**Cost.** A leader that follows a silence of half a second takes its first request a round trip through the order log later. With several partitions, each command first asks them all whether they are there.

**Tests.** `StopgapTest` in the simulator, and `AbsentPartitionCommandsTest.tradingIsStoppedWithoutPartitionZeroAndNothingElseIsChanged`.
