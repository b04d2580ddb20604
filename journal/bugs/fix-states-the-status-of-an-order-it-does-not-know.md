# FIX stated the status of an order that it did not know

**Found** by a model tester that had not written the code, on running processes, and by reading the earlier fix.

**How it showed.** A replace that was off the tick got an OrderCancelReject which called a live order Rejected, because HTTP had placed it. A trade cancel called a filled order Canceled once it had been forgotten.

**Cause.** The session knows its own open orders and some that ended lately. For any other it had a fixed answer.

**Fix.** A cancel or replace that is turned down before the book, and whose order the session does not know, stays undecided while `Inquiries` asks funds. If funds does not know the order either, the
reject says so as the standard asks, with `CxlRejReason` 1. If funds cannot tell in 2 s, the answer is a BusinessMessageReject, which has no status. A trade cancel that cannot learn how its order ended says Calculated,
which the standard defines as filled or otherwise over. After a gap it asks funds even about an order that the session has, which may have ended unannounced.

A cancel that reaches the book too late is not looked up. Its order is not open, "unknown order" is true, and a wait for funds there would hold up every report behind it.

**Cost.** One call to funds, at the key's rate, for each such reject.

**Tests.** `FixNamesTest.aCancelRejectSaysWhatAnOrderFromElsewhereIs` and `aChangeIsRefusedWithoutAStatusIfNobodyCanTellIt`; `FixResumeTest.aTradeCancelDoesNotGuessHowAForgottenOrderEnded`; `FixGapTest.aTradeCancelDoesNotCallAnOrderOpenThatEndedInTheGap`.
