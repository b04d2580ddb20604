# Retries of lost requests were refused, and used up their key's rate

**Found by** a model tester that had not written the code.

**How it showed.** A key with a rate of 20 retried 60 lost orders. Forty got `rate_limited`, and so did its one new quote. A retry behind an account's jammed line got `overloaded`.

**Cause.** Only a copy that had a receipt was free, or exempt from a refusal.

**Fix.** Retries are counted apart, and 65,536 can come at once, which is a stream's whole window. They are not unlimited, since each `not_received` takes a receipt. A retry joins a jammed line, where it waits for no result of its own.

**Tests.** `AllowanceTest.soIsARetryOfARequestThatWasLost`, `LongLineTest.aRetryJoinsEvenSuchALine`.

**Suspected, and not a bug.** An HTTP copy of a stream's `cancel_after` that comes first starts the timer with no session. The stream's own call then gets 409, so it is not told that its orders are guarded:
`DisconnectTimersTest.aSessionWhoseStartWasOvertakenByACopyWithNoSessionIsNotToldThatItApplied`.
