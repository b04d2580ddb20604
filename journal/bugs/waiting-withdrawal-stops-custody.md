# Two withdrawals that waited for a dead shard stopped everyone's deposits

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With one shard down, deposits of unrelated accounts got 504 for as long as two withdrawals were sent again as the manual says.

**Cause.** A partition had one line of transfers. Each waiting copy held it for 2 s, and each resend added a copy.

**Fix.** A chunk that waits holds up only its own batch, whose slot is then not retired. One that needs a dead shard fails at once as `results_pending`, and logs nothing, so its copies take no room.

**Cost.** A transfer can overtake a waiting withdrawal of another batch.

**Tests.** `TransferTest.aWithdrawalThatNeedsADeadShardFailsAtOnceAndLogsNothing`, `OldBatchTest.oneThatWaitsForSettlementHoldsUpOnlyItsCopyAndIsNotRetiredMeanwhile`.
