# A forced detach that failed left the lease waived

**Found by** a model tester, on real processes.

**How it showed.** `standby detach --force` timed out, and both sites were `ready` again. After a later forced promotion, both traded.

**Cause.** Each member waived its lease on the first request, until it stopped. Neither the model nor the simulator had the command.

**Fix.** The operator's word renews the lease once, as the witness does, and the command repeats it. A promotion waits that out like any other lease.

**Test.** `SiteEndingsTest.aForcedDetachThatFailedLeavesNothingBehind`. The bug is planted as `failed-detach-waives-the-lease.bug`, and in `lease.pml` as `WORD_LASTS`.
