# Custody paid again what an operator had only booked

**Found by** a model tester, who followed the manual's step for a lost witness.

**How it showed.** `withdraw` in the restored venue debited the account once, and `examples/custody.py` paid a second time.

**Cause.** The booking got a new id and no mark, so it was a new payout to every reader.

| Option | Verdict |
|---|---|
| A flag beside the new id | Custody programs that exist do not know the flag |
| A new type of record | No custody would pay it, but accounting would miss a debit in silence |
| Take the old id from the operator | The file has no such column, and one typing error pays twice |
| **A withdrawal with no id, and a flag** | Chosen. Custody pays ids, and has always had to pass over records with none. The ledger's format stays as it is |

**Fix.** As chosen. The witness still records the booking, marked, so a second restore books it again with no id. The batch stays marked for good: its retries say `booked_only`, and so do the rows of a booking that is finished after the opening.
A venue whose witness came through the restore whole now refuses withdrawals until it opens. Otherwise a rerun during the halt would have debited new rows that nobody then paid.

**Still true.** With several partitions, a booking that is cut off must be finished before the opening, since a partition that never saw the batch has no mark.

**Test.** `PayoutTest.whatIsBookedByHandStaysMarkedThroughTheOpeningAndAnotherRestore`; `PayoutLogTest.custodyPaysNothingThatIsBookedByHandAndFollowsTheOldVenueBack`; `RivalsTest`, with the planted bug `booking-by-hand-is-paid`; `reruns.pml`.
