# A WebSocket client that dated every order never traded again once its timer had fired

**Found** by a model tester that had not written the code, who attacked the fix of [a dead client's orders](dead-clients-orders-outlive-its-timer.md). No release had it.

**How it showed.** The client gave each order `first_sent` as it made it, so that any copy would be the same bytes. It answered every ping and set its timer again, and 25 of
25 new orders were `timer_fired`, on that connection and the next.

**Cause.** `first_sent` implies `resent`. The fence took every resent order that it had not met for a copy from an earlier connection, whatever its date, and began its
questions again.

**Fix.** `Proxy` reads the date. An order that was first sent on this connection is no such copy, and the pings alone show whether it was early. The date must be later than
`ready` by more than the 5 seconds that a client's clock may be ahead. One that is further ahead than that counts as none, as in funds. To trust any date after the firing
would be simpler, but a clock that is a little fast would then get a lost order placed.

**Cost.** Such a client stays fenced until its connection is 5 seconds old, and for as long as its clock is over 5 seconds ahead. An undated order, or a second sending of a
refused one, lifts the fence as before.

**Tests.** `ProxyTest.aFirmThatDatesEveryOrderTradesOnOnceItHasHeard` and `aDateThatAFastClockCouldHaveGivenOnAnEarlierConnectionMarksACopy`.

**Why the cost stays.** An order that was lost on the earlier connection, from a clock that is ahead, has the same bytes as a new one from a right clock. Arrivals
show only that a clock is at least so far ahead, and never that it is no further. The first must not be placed, so both are refused, which is true of both.
