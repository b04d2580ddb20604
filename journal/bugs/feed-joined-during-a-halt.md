# A feed that was joined during a halt did not show it

Found by a model that tried the release as a market maker.

**Cause.** A feed told of changes of state, but opened with the book alone. The same held for the new depth that a slow subscriber gets, whose dropped queue could hold the news.

**Fix.** Every depth has the pair's state, over WebSocket, HTTP and in `LocalBook`. It is that of the last news on the transfer lane, since the gateway's copy of the venue can be older than news that the feed has just missed.
With no news yet, or while the lane is away, it is the venue's. The depth's history moved into the same record, which ended `kestrel.market.1`.

**Test.** `WebTradingTest.aMarketFeedThatIsJoinedDuringAHaltOpensWithIt` and `FeedTest.aDepthThatSubscribersShareDoesNotOutliveThePairsState`.
