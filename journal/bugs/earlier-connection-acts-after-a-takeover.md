# An earlier connection acted after a takeover

**Found** by a model tester that had not written the code, with two WebSockets of one session name.

**How it showed.** The earlier connection stayed open, and withdrew money. Or, if its gateway was paused just after the upgrade, it woke, took the session
back and placed its order.

**Cause.** Funds checked the session only for orders, and told a displaced connection only when it sent one. And a client that had not yet attached
always took the session over, so the order of two connections was that of their attaches, which a pause can turn round.

**Fix.** A named stream's upgrade is answered only once funds has attached it. A connection that can send has therefore attached before any later one
began. Funds tells the displaced connection at once, and decides a session's transfers, when they have their turn, only for the connection
that has the session. In a partition that is added later, a client goes on from its epoch in the parent, and never takes over.

Ordering connections by the gateways' clocks was considered and dropped: a later connection on a slow clock looks just like an earlier one.

**Cost.** The upgrade of a named stream takes a round trip to funds, and ends with 503 if funds has not answered in 5 s. The protocol has a new call,
`SessionTransfers`, so the Java client of this release cannot transfer on an older venue.

**Tests.** `TakeoverTest`; `ProxyTest.theFirmIsLetInOnlyOnceFundsHasAttachedTheSession` and `aClientThatHasLostItsSessionDoesNotTakeItBackInANewPartition`;
`WebTradingTest.anOldConnectionThatSendsNothingIsEndedToo`.
