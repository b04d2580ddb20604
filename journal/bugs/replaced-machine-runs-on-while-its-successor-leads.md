# A replaced machine ran on while its successor led

Found by a model tester that had not written the code.

**How it showed.** A member was cut off and healed onto a spare, and the new one led. After the mend both ran, and `status` showed no leader.

**Cause.** A replaced process stopped only once it saw a leader, and no process watches its own name.

**Fix.** It asks all three members of the first partition, its successor too, and stops on the word of any that is in touch with its group.

**Test.** `DrillsTest.aReplacedMachineNeverCountsAndStops`.
