# The market stream told of one relisting twice

**Found by** a model tester, on real processes, in about a quarter of relistings.

**How it showed.** A second `relisted` came after the fresh depth, so a client that empties its book at that notice stayed empty.

**Cause.** Two sources told of it: the move of a feed to the new listing, which follows the shard's log, and the transfer lane's notice. The second reached the feed if the move came first.

**Fix.** Only the move tells, since only it is ordered with the depth. The lane's notices of a relisting, or of a delisted pair's return, are dropped, and so is news of an auction whose state is `relisted`.

**Test.** `FeedTest`.
