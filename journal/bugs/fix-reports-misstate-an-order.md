# FIX reports said what was not so of an order

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** An OrderCancelReject called a live or a filled order Rejected, and after a reconnect had a hash for `OrigClOrdID`. A duplicate `ClOrdID` made its live order Rejected. After a reset, a trade cancel called a filled
order Canceled. A replace's `ExpireTime` was taken and ignored.

**Cause.** How orders had ended was only in the connection's memory, orders on their way were not looked at, and the rest had fixed answers.

**Fix.** `EndedOrders` is read again from the stored reports, and the tape has any other `OrigClOrdID` until its outcome. A duplicate's report has the first order's state. A trade cancel asks funds about an order that the session does not have, and the block stays open until then, for up to a second.
A row has its order's expiry, and a replace that states another is `bad_time`.

**Tests.** `FixNamesTest.aCancelRejectSaysWhatTheOrderIsAlsoAfterAMove`, `aDuplicateHasTheStateOfTheOrderThatHasItsClOrdId`, `aReplaceMayRepeatItsOrdersExpiryButNotChangeIt`, and `FixResumeTest.aTradeCancelSaysWhatBecameOfItsOrderAfterAReset`.

**Cost.** A row on the tape is longer by its expiry, and a trade cancel can hold later reports for a second.
