# The checker misjudged three sound runs

Of 400 simulator seeds with stops, quotes, auctions, fee classes and relisting together, three failed through no fault of the venue.

| What the checker said | What had happened | Now |
|---|---|---|
| A quote locked too little | The quote before it had a deadline, needed no more money, and reached the order log late. Its `stale` then looks just like one that funds gives, but funds had counted its ladder as standing | `STALE_OR_LATE` allows either reading, and only if the quote can have been late. The upper bound on the lock is unchanged |
| A pause had the wrong length | A triggered stop tripped the breaker, waited for the next piece of the cascade to join the auction, and expired meanwhile. The checker knew that case for orders, and not for stops | Both go through `Rules.endAtExpiry` |
| A request was `stale` after 988 ms | The order log measures its second between two stamps, and the simulator measured it in true time. Clocks had jumped | `Lateness` measures from the stamp of the batch that accepted the request. True time is judged as well, in runs with true clocks |

No report carries the stamp of the partition's batch, so at first any `stale` passed in a run with clock faults. The simulator already keeps every entry of every log, and now looks the request up there.
That showed what the allowance had hidden: an order that races a halt of the whole venue rightly ends as `stale`, and the simulator knew this only for one pair's halt.

**Tests.** `LatenessTest`, `AuctionPromisesTest.soMayAStopThatExpiredAsItEntered` and `QuotePromisesTest.theNextQuoteMayCountOnTheLockOfOneThatMayHaveBeenLate`.
