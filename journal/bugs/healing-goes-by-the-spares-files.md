# Healing failed for an added partition, and on a machine that had run the member

Found by a model tester that had not written the code.

**How it showed.** The member stayed out. The spare said `there is no process funds-5`, or that the member `was only stopped`.

**Cause.** The spare looked the member up in its own cluster file. It took an earlier child's exit for a failed start, and any files for those of a member that an operator had stopped.

**Fix.** It takes the processes from the funds log, and leaves files alone only if the member has not been [moved](../replaced-machines.md) since they were last used.

**Test.** `HealingTest.aMemberThatTheSparesFileLacksIsHealedAndAgainOverItsOldFiles`.
