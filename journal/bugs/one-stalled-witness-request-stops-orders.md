# One stalled request to the witness stopped orders for 21 s

**Found by** a model tester, on real processes.

**How it showed.** The standby was down, and a bucket left one request of each member unanswered.

**Cause.** A member made one read at a time. A bucket's timeout is 30 s, and a lease lasts 10.

**Fix.** After 2 s the next read begins, on another worker (`StorageProbeWorkers`). A timeout of 2 s was not chosen, since a slow witness would then never renew a lease.

**Test.** `SiteLeaseTest.readsThatHangDoNotCostTheLease`.
