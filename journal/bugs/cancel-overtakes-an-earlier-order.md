# A cancel overtook its session's earlier order, which then spent what it freed

**Found by** a model tester that had not written the code, on real processes with no fault.

**How it showed.** One WebSocket message held a buy for which there was no money, and then the cancel of the bid that locked it all. The buy traded, after the cancel.

**Cause.** An order that is short waits for results, and a cancel waited only for its own target, so that it never depends on another shard.

**Fix.** A cancel joins its account's line if its session has a request there. If the head of that line waits for a dead shard, it is refused at once as `results_pending`, so the cancel still goes.
Another session's cancel passes as before.

**Cost.** Such a cancel waits for the barrier: a round trip to the shards, for each order ahead of it that is short, or until a paused shard is known to be down.

**Tests.** `OrderTest.anOrderIsNotPaidWithWhatItsSessionsLaterCancelFrees` and `whatWaitsForADeadShardIsRefusedAtOnceIfACancelIsBehindIt`. The test that had required the overtaking now sends its cancels on another session.
