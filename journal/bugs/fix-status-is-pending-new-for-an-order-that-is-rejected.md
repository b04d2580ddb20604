# A FIX status was Pending New for an order that was then rejected

**Found** by the promise check, whose judge a model tester wrote, in most of its runs.

**How it showed.** An order waited in funds for money that never came. Its status was Pending New, and its next report Rejected.

**Cause.** Funds does not know an order that waits, so the door [called it Pending New](fix-status-is-false.md). The standard allows that. But the venue's other APIs say `pending` only of an accepted order, and so did FIX in earlier releases.

**Fix.** The answer waits for funds to decide the order, and is then Pending New only if it was accepted. After 2 s it is a BusinessMessageReject, `results_pending`. The question counts among the 256 that may be open, so the session is read meanwhile.

**Cost.** Such an answer comes later, and may follow other orders' reports. Two tests that take it to be the next message now hold the reports back.

**Test.** `FixNamesTest.anOrderThatWaitsInFundsAndIsRejectedIsNeverPendingNew`.
