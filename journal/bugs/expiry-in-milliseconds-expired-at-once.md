# An expiry time in milliseconds was accepted, and the order expired at once

**Found by** a model tester, over HTTP.

**Cause.** Read as microseconds, such a time is in 1970. An order that arrives after its expiry time is accepted and ends, so nothing pointed to the unit.

**Fix.** Funds rejects a time over a year ago as `bad_time`, through every API, and the HTTP answer names the unit. A `valid_until` in the wrong unit was already rejected, as `stale`.

**Test.** `OnceTest.anExpiryTimeInMillisecondsIsRejectedAndOneThatHasJustPassedIsNot`.
