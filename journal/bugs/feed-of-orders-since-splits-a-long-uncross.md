# `since` of the feed of orders split a long uncross

**Found** by a model tester that compared the two feeds.

**How it showed.** With `since` a microsecond after an uncross of 2,000 trades, `/v1/orders/feed` gave 1,744 of them, each with an earlier `time_us`. `/v1/ledger` gave none.

**Cause.** The feed selected by each entry's stamp, as [the ledger's readers once did](periods-split-a-long-uncross.md). That fix had left it out.

**Fix.** It selects each event by its own time. An entry that has none left is not taken for a gap.

**Test.** `OrderFeedTest.sinceTakesAllOfALongUncrossOrNone`.
