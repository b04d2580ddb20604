# Changes of other pairs kept a market feed from hearing of a halt

**Found by** a model that read the code, and staged on a cluster in one JVM.

**How it showed.** With the transfer lane away, a halted pair's feed stayed `open` for as long as another pair changed more often than every 2 s.

**Cause.** Each change began the wait for the lane afresh.

**Fix.** It does so only if the lane has brought news since the wait began.

**Cost.** None known.

**Test.** `MarketDataTest.aFeedWithoutTheTransferLaneIsToldOfAHaltThoughPairsKeepChanging`.
