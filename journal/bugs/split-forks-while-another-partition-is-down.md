# A split forked although another partition was down

Found by a model tester that had not written the code.

**How it showed.** Two members of partition 1 died while new members copied partition 0. The fork was made all the same. Half of partition 0's accounts could then not cancel until partition 1 was back, and `--abort` was declined.

**Cause.** The fork waited only for the new members. Its end needs every partition's leader.

**Fix.** Leaders report during the copying too, and the fork waits until each has done so in the last 0.2 s. A partition that fails within the fork's own 0.6 s still holds it up.

**Test.** `GrowthTest.theForkWaitsWhileAnotherPartitionIsDown`, in the simulator.

**Cost.** A split waits for as long as any partition has no leader.
