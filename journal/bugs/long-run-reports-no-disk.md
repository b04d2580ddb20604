# `chaos long-run` reported no disk use for a member that had some

Found by `ChaosPressureTest`, once, in a full build: `funds_disk_mib_middle` was 0.

**Cause.** The figure was rounded down to whole MiB, and the test's run is near that edge. A member holds its log, and a spare file half as large again. The log's size
depends on how many requests share a batch: it took about 50 bytes a request in one run here, and about 20 in another, whose median ack was 62 ms.
At 20 bytes, two thirds of the test's run leave 1 MiB. Three runs gave 1, 2 and 1. The 0 itself was not reproduced, and the failed run's output was not kept.

**Wrong guess.** That the failed run was a quick one. It is slow commits that make the log small. Nothing is trimmed so early.

**Fix.** Sizes are rounded up, so that 0 means nothing. The test is unchanged.
