# A lagging partition gave final answers for an auction or a guard that had ended

**Found by** a model tester that had not written the code, on real processes, with two partitions and no fault.

**How it showed.** A gateway listed a pair as open, and an `ioc` sent afterwards was rejected as `pair_auction`. It listed no largest quantity, and a quote failed as `above_max_quantity`, which pulled its ladder.

**Cause.** A partition that knows it is behind turns such rejections into `not_ready`. Its list of them lacked the auction, and a quote's guards were judged on another path.

**Fix.** Both are refused as `not_ready`. A quote that has waited is judged again, as an order is, so it cannot escape a guard that was set meanwhile.

**Test.** `VenueLagTest.anAuctionOrAQuotesGuardThatMayHaveEndedGivesNoFinalAnswer` and `aQuoteThatWaitsMeetsAGuardThatIsSetMeanwhile`.
