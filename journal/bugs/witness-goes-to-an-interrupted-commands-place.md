# `venue witness B` moved the log to the A of an interrupted command

**Found by** a model tester.

**Cause.** A pending action is filed without the arguments that are paths, so the second command passed for a rerun.

**Fix.** The command compares the pending action's place with its own. Filing by the path would have missed a bucket's file whose contents had changed, and would have hidden what 0.7.0 left pending.

**Test.** `PayoutLogTest.theWitnessThatInitMakesServesOneMachineUntilItIsMoved`.
