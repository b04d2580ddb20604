# A freeze in a split said done, and the account's order traded afterwards

**Found by** a model tester that had not written the code, on real processes, with two members of a new partition paused just after the fork.

**How it showed.** `account freeze` returned. Another account then sent an order, which later traded with the frozen account's.

**Cause.** The command waited for the listed partitions. The account already belonged to the new one, which was not listed, and which cancels nothing until it is.

**Fix.** A freeze also waits until its account's partition is listed, and has taken that version. It waits in the step that follows the decision, so a timeout still says that the freeze has taken effect.

**Not changed.** The cancel timers of the accounts that move also wait for the split's end. A freeze's cancels can end a moment after its command, as the manual says.

**Test.** `GrowthTest.aFreezeOfAnAccountThatIsMovingIsDoneOnlyOnceItsNewPartitionRuns`.
