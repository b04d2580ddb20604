# A Java market feed crossed a restore in silence

**Found** by a model tester that had not written the code, who kept a feed's key through a restore.

**How it showed.** The feed brought trade 2, which the restore undid. It reconnected by itself, and brought another trade 2.

**Cause.** The binary form of market data named no history, so the feed could not ask to stay in one, as other clients do.

**Fix.** In the new subprotocol `kestrel.market.2` a depth ends with its history. The feed names the first that it sees whenever it dials, and so ends as `history_ended`. A new field in `Depth` was not taken, since it would break programs that take the record apart.

**Cost.** A program must open a new feed after a restore. The library of 0.4.0 gets the old form, and still goes on in silence.

**Tests.** `MarketFeedHistoryTest`, and `MarketFeedTest` for the gateway's part.
