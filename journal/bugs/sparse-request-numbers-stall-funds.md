# Request numbers that were far apart stalled funds

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A read-only key sent forbidden requests numbered 262,144 apart. Leaders were deposed, and a restart took 66 s.

**Cause.** Each such number moves the session's window on by 4,096 blocks of answers, and funds looked each of them up to drop it, in replay too.

**Fix.** A ring of bits for each session says which blocks it holds (`HeldBlocks`). It is built again after a load. Blocks are freed in the same order as before, so old logs replay to the same slots, and as quickly.

**Cost.** Up to 1 KiB for each session.

**Tests.** `SessionsTest` holds the ring to its one step, and the table to a model. The cost itself was measured only on real processes, since a test of it would depend on timing.
