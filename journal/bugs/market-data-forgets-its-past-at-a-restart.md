# After a restart, market data had no trades and no time

**Found** by a model tester that had not written the code, with a rolling restart of a quiet venue.

**How it showed.** A depth had the time 0, there were no recent trades, and a reversal was held back until the shard's next request.

**Cause.** A reader starts about 1 MiB back in the shard's log, but only as far as the twin had that in memory, which after a restart is nothing. The time came from those entries alone.

**Fix.** The twin first reads that stretch back from disk. A page of the book also carries the shard's stamp, for a log that has no entry left.

**Test.** `MarketDataTest.recentTradesAndTheBooksTimeOutlastARestartOfBothTwins`.

**Cost.** A twin reads about 1 MiB from disk, and a page of the book is longer by a stamp.
