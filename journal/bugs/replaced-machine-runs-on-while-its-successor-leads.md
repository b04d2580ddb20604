# A replaced machine ran on while its successor led

Found by a model tester that had not written the code.

**How it showed.** A member was cut off and healed onto a spare, and the new one led. After the mend both ran, and `status` showed no leader.

**Cause.** A replaced process stopped only once it saw a leader, and no process watches its own name.

**Fix.** It also asks its successor, and stops if that is in touch with its group. The first fix took any follower's word, which could be older than the process's own move.

**Test.** `DrillsTest.aReplacedMachineNeverCountsAndStops`.
