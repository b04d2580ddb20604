# Resends over HTTP and WebSocket used up a key's rate

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A key with a rate of 10 resent 10 accepted orders after a reconnect, and its next order was refused as `rate_limited`. The manual says that resends are free.

**Cause.** Only a session's numbered resends were recognised before the rate was charged. Receipts were looked up afterwards.

**Fix.** For a key that has a rate, funds looks up the receipt first, and answers a copy at once, as it already did beyond the rate.

**Test.** `AllowanceTest.aCopyOfARequestMarkedOnceIsFree`.

**Cost.** One more lookup for each request marked `once` from such a key.
