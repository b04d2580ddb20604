# A booking that was short denied a payout that had been made

**Found by** a model tester, who was trying to break [the fix for booking by hand](custody-pays-what-is-booked-by-hand.md).

**How it showed.** The restore had also lost the deposit behind a payout, so its booking failed as `insufficient_funds`, for good. The payout job's rerun then said to retry that row under a new id, and custody paid it again.

**Cause.** A booking was decided like a request, though it reports a fact.

| Option | Verdict |
|---|---|
| Refuse it, and leave the row undecided | Rows are decided in order, so one short account keeps the rest of the file unbooked, in other partitions too. After the opening a rerun would pay those |
| **Owe it, as a payout that the witness told of** | Chosen. The file always runs to its end, the account is frozen, and `venue rebook` has the shortfall |

**Fix.** As chosen. The witness records the owed booking at once. A venue with no witness, which is a test or a drill, cannot rebook, so there the row still fails.

**Test.** `PayoutTest.aBookingThatItsAccountCannotCoverIsOwedAndNeverFails`.
