# Market data gave an iceberg away

**Found by** a model tester, on real processes.

**How it showed.** After a replace that took only hidden lots, the update named the iceberg's level, unchanged, and no order. No plain order's request does that.

**Cause.** The order's news was held back for this very reason, but its level was marked as touched.

**Fix.** A change of hidden lots alone touches no level. The update is that of any request that leaves the book alone.

**Test.** `FeedTest`.
