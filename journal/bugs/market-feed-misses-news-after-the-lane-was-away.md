# A market feed missed a halt after the transfer lane was away

**Found** by a model tester that had not written the code, who paused a gateway while the lane's twins came back.

**How it showed.** A feed that had opened while both twins were down stayed open, never said that its pair was halted, and brought the next change.

**Cause.** Market data follows the lane from wherever its end is when a twin first answers. The same happened when the lane was trimmed past a paused gateway.

**Fix.** A feed waits up to 2 s for the lane. One that starts without it is closed as `not_ready` when the lane is back, and so is every feed when the place in the lane is lost.

**Cost.** Such subscribers must subscribe again, which `MarketFeed` does by itself.

**Test.** `MarketDataTest.aFeedThatBeganWithoutTheTransferLaneEndsWhenThatIsBack`.
