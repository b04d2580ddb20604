# Beside a large snapshot, the grace had orders refused

**Found by** a model, by reading. It was staged with one store in a simulated process, and not on real processes.

**How it showed.** With a snapshot of 27% of the budget and no consumer behind, the process said that it was short of disk. Funds then refuses orders, and every process drops all of its grace.

**Cause.** A process is short at three quarters of its budget, or when its next snapshot would not fit. The grace was left out of the first count and gave way there, but did neither for the second.

**Fix.** Both are now one bound, `DiskUse.isPastItsShare`, at which the grace gives way, and against which it is not counted.

**Cost.** The grace then goes within 0.8 s, oldest part first, and not at once. A snapshot that is written meanwhile can pass the budget by that much of the log.

**Test.** `RetentionTest.theGraceGivesWayToALargeSnapshotToo`.
