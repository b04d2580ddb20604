# A relisting let a trade past the breaker

**Found by** a model tester, on real processes.

**How it showed.** With a breaker of 10% in a minute, a pair traded at 100 and 109, was relisted with a finer tick, and traded at 119, all within 3 s.

**Cause.** The window belongs to a listing, and only the last price and the reference were handed to the next. The checker and the reference shard had the same gap, so no test differed.

**Fix.** The window is handed over too, each price rounded to the nearest new tick. To round against the next trade could leave a coarse tick no price at all. It waits for `upgrade finalize`.

**Left as it is.** A pair that is delisted and listed again starts with no prices, as a new one does. It may have been away for years.

**Test.** `RelistRulesTest`, the reference shard, and the checker in runs with `--relist --auctions`.
