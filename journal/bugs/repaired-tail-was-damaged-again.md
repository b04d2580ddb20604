# A repaired tail was damaged again by the next append

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A member said that its log was whole again, and after one more trade the same byte was wrong.

**Cause.** Direct writes cover whole blocks, so the writer keeps the last block as it read it, and writes it again. By reading, a repair could also run at the same time as an append.

**Fix.** A repair in the segment being written excludes appends, and closes the writer's file, which then reads the block afresh.

**Cost.** An append can wait for one repair's sync.

**Test.** `RepairNearEndTest`.
