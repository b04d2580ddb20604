# A rerun paid in a partition that had never heard of the batch

**Found by** a model tester, who was trying to break [the fix for reruns](rerun-after-a-restore-pays-a-failed-row.md).

**How it showed.** Under 0.7.0 a file paid a row in partition 1. Its row in partition 0 failed, and was paid under a new id. That release restored an earlier backup. After the upgrade, the rerun of the file paid the failed row too.

**Cause.** A partition refuses the unpaid withdrawals of a batch that 0.7.0 paid from, since any of them may have failed. It learns of such batches as it reads the payout log after a restore.
Under the rules of 0.7.0 it noted only its own payouts, and by the upgrade it had read past the others'.

| Option | Verdict |
|---|---|
| Read the payout log again | 0.7.0 did not note where the restore began, and records have no times. So it is the whole log, with places that may be gone, and a mark for every reference that was ever paid |
| The sender asks every partition before any pays | A client of 0.7.0 would still pay twice, and every file would need all its partitions at once |
| Ask the other partitions about each new batch | Every withdrawal of a restored venue would need all partitions, for good |
| Put the references in the venue | That travels whole, and a restore can undo any number of payouts |
| **Each partition appends its list to the payout log, which all of them read** | Chosen. It costs what was undone, once |

**Fix.** In any history but the first, each partition appends the references of its own undone payouts that lack a record of failures (`Doubts`), 4,096 to a record. All mark them, so those rows fail as `too_old`.
No partition decides a withdrawal until it has read the last page of every list (`HeardDoubts`). The list is a further trailer of a `Paid` record, which 0.7.0 passes over.

- A snapshot of 0.7.0 does not show which rules read the log, so the lists are told after every restore. After one by this release they are usually empty.
- Only a list of the reader's own history counts. A sibling that was restored from a later backup has a shorter one.
- Partitions begin the rules at different times. One that has yet to stops reading before such a record, or it would wait for it for ever.

**Cost.** One record for each partition after a restore or a forced promotion, and one for a partition that is added to such a venue. Until all have been read, withdrawals wait, and then fail as `results_pending`; a partition reads five times a second meanwhile.
So a partition that is away from the moment of `upgrade finalize` holds up the withdrawals of a restored venue until it is back. Its leader lists its references in one turn.

**Still true.** Until `upgrade finalize` the venue has the rules of 0.7.0, and with them this bug.

**Test.** `PartitionsAcrossUpgradeTest.aBatchThatOnlyTheOtherPartitionPaidFromIsNotPaidAgain`, and the one after it. The tester's script, with the real 0.7.0, now moves no money.
