# Quotes outlived a forced promotion

**Found by** a model tester, on real processes with two partitions, in two runs of two.

**How it showed.** Partition 1 had no leader at the standby as `promote --force` ended, and the operator opened the venue for the other accounts. Its makers' ladders were never cancelled, and traded at the old site's prices.

**Cause.** A partition takes only the latest version of the venue. It noted a promotion only if that version was still halted, and so never cancelled. Partition 0 held operators back only for its own cancels.

**Options.** A partition could note the promotion by its history alone, and cancel when it returns. But the shards hold its quotes, which would trade until then. That is what the promise forbids, so the opening has to wait.

**Fix.** Partition 0 decides nothing that ends the halt, for the venue or for one pair, until every partition has echoed a version from after the promotion.
A partition holds that echo back until the order log has the batch with its last cancel, so the opening is ordered behind it. Both are a leader's choices, and need no new rule.

**Cost.** After a forced promotion, `venue open` and `pair state` wait for a partition that has not been back since.

**Test.** `PartitionedStandbyTest.aSeizedVenueDoesNotOpenBeforeEveryPartitionHasCancelledItsQuotes`, and the planted bug `venue-opens-before-a-takeover`.
