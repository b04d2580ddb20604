# A halt or a freeze that was made without partition 0 did not always hold

**Found** by a model tester that had not written the code, who read the change that brought [stopgaps](../stopping-without-partition-0.md), on real processes. No release had these.

| How it showed | Cause | Fix |
|---|---|---|
| A pair in a breaker's pause uncrossed 14.5 s after `venue halt` had said `done`: at a cancel, or as partition 0 returned | The shards heard of a halt only from partition 0, and end a pause by the clock unless they know of one | The order log passes such a stopgap to the shards, ahead of the next batch |
| A confirmed freeze ended when partition 0 returned | The command was the rerun of an old one, whose freeze had been lifted. Partition 0 knew the id, and passed over it | Partition 0 carries out every stopgap that changes anything |
| In a second absence, the same freeze never took effect | The other partitions answered from their record of the first | They confirm only a stopgap that is pending, and otherwise propose it again. They keep no record of decisions |

**The wrong guess.** That nothing can trade once every partition refuses orders. An uncross needs no order.

**Cost.** While partition 0 is away, a halt or a freeze under an old id acts again, where partition 0 would have said that it had been lifted.

**Tests.** `StopgapTest.aPairThatIsHaltedInABreakersPauseUncrossesOnlyOnceItIsOpened` and `aFreezeUnderTheIdOfOneThatHasBeenLiftedHolds`.
