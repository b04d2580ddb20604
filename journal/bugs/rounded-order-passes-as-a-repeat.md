# After a relisting, an order that rounds to an earlier one passed as its repeat

**Found by** a model engineer, while writing the case for a [related bug](other-order-passes-as-a-repeat.md).

**How it showed.** An order bought 1 at 10, and the pair was relisted with a finer tick. A buy at 10.001 under the same id then got the first order's answer, and not `duplicate_id`.

**Cause.** Funds converts a resend to the grid of its first copy before comparing them, and that conversion rounded.

**Fix.** Only an exact conversion counts.

**Test.** A case in `RelistTest`, which failed without the fix.
