# The default layout refused orders before settlement was 360 million requests behind

Found by a model tester that had not written the code, from the manual's own figures.

**Cause.** A request leaves about 30 bytes in its shard's log, and in the layout `small` each matching process holds two thirds of the shards. Three quarters of 8 GiB last for about 300 million.

**Fix.** The default `disk_budget_bytes` is 16 GiB, which holds 360 million even with only two matching processes.

**Cost.** A process may fill twice as much before orders are refused. A smaller device is still guarded by `disk_reserve_bytes`. The lag was not run at its full size again.

**Test.** `PlacerTest.theDefaultBudgetHoldsTwentyMinutesOfThePeakWhileSettlementIsAway`, from that figure and the real placements.
