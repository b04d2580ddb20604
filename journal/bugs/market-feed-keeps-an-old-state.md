# The market feed called a halted pair open for good

**Found by** a model tester that had not written the code, on real processes, in two ways.

| How it showed | Cause | Fix |
|---|---|---|
| After a shard's outage, a new subscriber got a depth with `halted`, and then old news with `open` | News waited for the shard after its last subscriber had left, and later news was not queued | A feed gets its first depth after the news that waits |
| With the transfer lane cut from funds but not from the gateways, depths stayed `open` | The lane counted as current, and its last news then outranked the venue | The later version of the two counts. Feeds are told a state of which no news has come 2 s after the venue changed |

**Test.** `MarketDataTest.newsThatWaitedForAShardDoesNotFollowALaterDepth`. The second was checked with the tester's script, and [has a test since](changes-put-off-a-feeds-state.md).
