# With a shard down, readers of the feed of orders silenced the post-trade feed

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** Four keys polled `/v1/orders/feed`, and got 504 where the manual has 503. A fifth key's post-trade stream stayed open and sent nothing.

**Cause.** Each search tried for 30 s, long after its request had ended, and kept one of the gateway's eight places.

**Fix.** The post-trade streams, the feed of orders and the reads that wait for settlement each have their own places. The feed gives up on a shard after 5 s without progress.

**Test.** `ApiMemoryTest.searchesThatWaitForAShardLeaveThePostTradeFeedItsPlaces`. The 503 was checked only with the tester's script.

**Cost.** A gateway can run 24 searches at once.
