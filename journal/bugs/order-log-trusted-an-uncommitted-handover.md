# The order log's leader stopped if a venue's first split lost its leader

**Found by** the simulator, in seed 8084, before the order log was released.

**How it showed.** Two members of the only partition lost power just as its leader logged the fork. The order log's leader then stopped on a broken invariant. Nothing was lost.

**Cause.** That fork is also the partition's handover. The leader told the order log where it lay before it had committed, and the next leader put another entry there.

**Fix.** A leader tells of its handover only once that has committed.

**Test.** `GrowthTest.aHandoverThatNeverCommitsMisleadsNobody`.
