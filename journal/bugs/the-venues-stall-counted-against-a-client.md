# The venue's own stall counted against a client

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** After a pause of 5 s a gateway logged out a live FIX client for a TestRequest that it had never sent, and the client's orders were cancelled.
A steady reader of the market or post-trade feed, at 50 KB/s, was closed for pings that lay behind megabytes of data.

**Cause.** Deadlines ran from when the client was last heard, by a clock that goes on while the gateway stands still. Only the private stream had pings among its data.

**Fix.** A FIX client's time to answer runs from when the TestRequest is durable. A door that finds its own check late, by more than the check's period, moves every client's deadline on by as much (`Stall`).
Every WebSocket has a ping each 32 KiB. That alone left the post-trade feed broken, since one of its pages can have megabytes, so those go in fragments.

**Options.** Reading the sockets before looking at the clock needs an order between timers and reads that Netty does not promise, and does nothing for a client that was waiting for the gateway.
Timers in funds are unchanged: a firm that asks for its orders to go after so much silence gets that, whoever was silent.

**Tests.** `FixConnectionTest.aGatewayThatHasStoodStillAsksBeforeItTakesAClientForDead`, `WebTradingTest.theMarketFeedHasPingsAmongItsData`, `PostTradeTest.aLongPageOfTheFeedHasPingsInside`.
