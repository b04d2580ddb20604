# A few large trades stopped funds for good

**Found by** a model tester that had not written the code, on real processes. It found the second case in a unit test.

**How it showed.** Two accounts passed one large holding back and forth over four shards: 90 billion coins with no fault, or
3 billion while settlement was paused. The funds leader stopped with "long overflow", and so did each later one, through restarts.

**Cause.** All accounts together hold less than 2^63 units of an asset, and funds took that as a bound on every figure of a balance.
It bounds only `available`. Funds hears lane by lane, and the ledger's postings are netted for each lane, so `unsettled` passes
through values that it never had. With two partitions, a partition can hear of a purchase before the sale that paid for it, and then counts the holding
twice in `locked` and in the total. Nothing limits how often. The audit's sums of results in flight had the same fault.

**Fix.** `locked` and `unsettled` are exact at any size: what overflows goes to a small table, `Carries`, which is empty on all other days.
A withdrawal heeds it. A read of a figure that does not fit fails as `results_pending`. The audit's sums wrap, and what they lead to is compared as before.
Only what threw has changed, and a leader threw before its batch was sealed, so old logs replay to the same bytes and a stuck folder starts.

**Not taken.** Letting `unsettled` wrap cures the first case, but a wrapped figure is negative, and unsettled money could then be withdrawn.
Refusing a lock that would overflow leaves the total, and the locks of reversals.

**Cost.** One table in the snapshot. The hot path has the same test for overflow as before.

**Tests.** `ExtremeAmountsTest`: a seeded property test on one and two partitions, with holdings, prices and quantities at their limits, and the holding
that is counted several times. All three fail without the fix. So does a fourth, in which a new leader takes postings that were left under the rules of 0.4.0.

**A stuck folder.** Release 0.4.0 made 32 such trades, and two funds members stopped with "long overflow", again after `up`. This release started that folder with all 32 trades,
exact balances and nothing unsettled. The whole holding could be withdrawn, and the audit passed, also after a restart.
