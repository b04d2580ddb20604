# A trade cancel's search used up its key's rate

**Found** by a model tester that attacked [the fix for trade cancels](fix-trade-cancel-has-a-later-orders-terms.md), which made this bug. No release had it. It is fixed in part.

**How it showed.** A key with a rate of 20 had four drop copies. One reversal, 5,000 fills back, had its orders refused as `rate_limited`, and its reads wait for up to 5 s.

**Cause.** Each session read the ledger in pages of 1,000 fills on the firm's key, which pays 16 calls for each.

**Fix.** A search reads only what a sixteenth of the key's calls for one second pays for. The default rate still gets all 32,000 fills.
Leaving the door's reads free would be better, but funds cannot tell them from a firm's own, and a mark that only a gateway can set was too large a change just before a release.

**Still open.** The trade cancel says `order=unknown` of an open order if the trade lies beyond that search, or if the order fills again between funds' answer and the ledger's each time:
8 times of 8 at 1,000 fills a second, and never at 200. 0.4.0 gave that order's state, but at times another's, with no warning. Counting only the fills up to the `trade_seq` of funds' answer would end the race, and was not built.

**Tests.** `FixReversalsTest.theSearchLeavesASlowKeyItsRate` fails without the fix. The case `trade-cancel-does-not-know-an-open-order` is expected to fail.

**Cost.** A key with a low rate gets `order=unknown` for all but recent trades, unless its session has followed the order.

**Fixed in 0.6.0.** The search is gone: an open order's [first trade](../order-totals.md) tells it from an earlier one. `FixReversalsTest.anOpenOrderIsKnownHoweverOldItsTradeAndLowTheKeysRate` takes the place of that test and that case.
