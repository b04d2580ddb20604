# A LocalBook kept a relisted pair's orders for good

**Found by** a model tester, on real processes.

**How it showed.** A pair was relisted while a `MarketFeed`'s gateway was paused. The feed moved, and said that it was connected. The book stayed `OPEN` with a bid that had been cancelled, and `LocalOrders` stayed complete.
A feed that is polled too slowly reconnects too, so no fault is needed.

**Cause.** The feed subscribes by name, and books go by id. The next gateway starts with the new id, and has no reason to mention the old one.

| Option | |
|---|---|
| End the feed with an exception | One pair's relisting would stop a program's other books, and only if a gateway happened to fail |
| Subscribe by id, so that the gateway tells of the move | Gateways of 0.7.0 reject the parameter, and the old listing's emptying is past in any case |
| Read the listing over HTTP, and make a `PairNews` | A second request that can fail, from a listing that may be another gateway's |
| Compare the ids once every pair has had its depth | Chosen. It needs nothing of the gateway |

**Fix.** A depth does not name its pair, so `FollowedPairs` compares sets. Ids rise with each listing: a missing id has ended if the gateway has brought a higher one. It then gets an empty depth in the state `RELISTED`.
The first idea, that every missing id has ended, is wrong for a gateway that lags. That one brings the old id, and the feed is not connected until it has caught up.

**Cost.** One update of a small map for each item.

**Tests.** `MarketFeedHistoryTest.aBookEndsIfItsPairWasRelistedBetweenTwoConnections` and `FollowedPairsTest`, with the planted bug `relisting-between-gateways-goes-untold`.
