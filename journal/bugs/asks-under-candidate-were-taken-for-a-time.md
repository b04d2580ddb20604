# An ask under `candidate` was taken for a time of day

**Found by** a model tester that read [the fix for `updated_asks`](asks-under-updated-are-taken-for-a-time.md).

**How it showed.** With a column `bids`, and `12:50` under `candidate` or `consolidated`, `send` succeeded and pulled the standing ask.

**Cause.** That fix left out one word that holds "date", and still searched inside all others.

**Fix.** Only a whole word of the heading counts.

**Cost.** A one-sided file of quotes with a time of day under a heading such as `ordertime` is refused, until it has both `bids` and `asks`.

**Test.** `InputFilesTest.aTimeOfDayIsNoLevelIfItsHeadingSaysSo`, which fails without the fix.
