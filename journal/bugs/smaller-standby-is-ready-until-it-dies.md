# A smaller standby was ready until it ran out of memory

**Found by** reading, and staged in the simulator.

**How it showed.** A standby whose heaps were too small for the venue said `ready`.

**Cause.** The live site admits what its own heaps can hold, and nothing compared the standby's.

**Fix.** The live leader tells the standby its heaps. One that is smaller, and lacks the room that a move of a twin asks for, makes the standby not ready. Admitting less instead would have let a standby refuse orders.

**Cost.** Such a standby is not attached, and takes no planned switch. If nobody acts, it still runs out of memory later.

**Test.** `ClusterMemoryTest.aStandbyIsOutgrownOnlyWhereItIsBothSmallerAndShort` and `StandbyFitnessTest`.
