# After a failover of the order log, later orders overtook earlier cancels

**Found by** a recording of four kinds of client under random faults, in which an order outlasted an accepted mass cancel. Reading then showed that a plain failover could do the same.

**How it showed.** An order that was sent 60 ms after another partition had acknowledged a cancel traded with that cancel's target. Both had waited for the order log's new leader.

**Cause.** The leader took the earliest batch that had arrived, and each partition's backlog arrives at its own pace.

**Fix.** A new leader orders nothing past a partition whose backlog is still coming. It waits at most 100 ms for the next batch, and a second in all, so that an absent or slow partition holds nobody up. One that is away for longer can still be overtaken, which the manual says.

**Test.** `AbsentPartitionTest.whatWaitedForTheOrderLogsLeaderIsMatchedInTheOrderOfItsTime`.
