# A funds member went through every shard for every matching process

**Found by** the rehearsal for 1,000 machines, with 961 matching processes and 480 shards.

**How it showed.** With no traffic, the loop of each funds member was nearly always busy, and half of its profile was `ClusterMemory.smallest`.

**Cause.** Whenever any process has news of its health, a member works out what each matching process holds. It did so by asking every shard about every process, which is 460,000 questions there, and 120 in the small layout.
News comes more often too with more processes.

**Fix.** One pass over the shards.

**Test.** `ClusterMemoryTest.theWorkGrowsOnlyWithTheShardsWhenEachHasProcessesOfItsOwn` counts the looks at the placement.
