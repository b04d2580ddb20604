# A successor in a later partition stopped as replaced

Suspected by a model that read the code, and staged in the simulator by another.

**How it showed.** A member of an added partition was replaced while the survivors were cut off from partition 0. The new machine heard partition 0 first, and stopped with "has been replaced by the process at" the lost machine's address.

**Cause.** It took the word of partition 0's leader, whose venue still had the old address. Until a move is logged, only the survivors are sure to know of it.

**Fix.** A member of any other group also waits for an answer from one of that group, which tells of its moves first.

**Test.** `GrowthTest.aSuccessorWhoseMoveOnlyItsOwnPartitionKnowsOfIsNotStoppedByTheFirst`.

**Cost.** A replaced machine of such a group runs on until it reaches one of the two. Safety never rested on its stopping.
