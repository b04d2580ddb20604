# A FIX replace of another session's order ignored Side and post only

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A second session moved a bid up with `Side` 2, or with `ExecInst` 6. The replace was applied, and bought as the taker.

**Cause.** Only the door checked these, and it knows only its own session's orders.

**Fix.** The replace carries both. Funds rejects one whose stated side is not its order's, as `bad_id`, since a new reason would break clients of 0.4.0 that read its fate. The shard ends a post-only replace that would trade as `would_cross`.
Funds does not know which orders are post only, and a new flag there would have been missing from those that rest through the upgrade. Every replace in earlier logs is `gtc`, so they replay as before.

**Cost.** A flag in the request. A post-only replace that does not cross is applied to another session's plain order, which stays plain.

**Test.** `FixNamesTest.aReplaceOfAnotherSessionsOrderIsHeldToItsSideAndToPostOnly`.
