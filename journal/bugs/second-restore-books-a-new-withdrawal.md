# A second restore booked a new withdrawal, which nobody paid

**Found by** a model tester, in [the fix for booking by hand](custody-pays-what-is-booked-by-hand.md), before its release.

**Cause.** A backup that was taken between `venue witness --force` and the opening kept the note that the witness was new. Its restore, with that witness whole, took the operator's withdrawals for bookings.

**Fix.** A new history drops the note.

**Test.** `PayoutTest.aSecondRestoreDoesNotInheritTheRightToBookByHand`.
