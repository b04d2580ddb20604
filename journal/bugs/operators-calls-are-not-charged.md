# An operator's key for a few accounts could depose leaders

**Found by** a model tester that had not written the code, on real processes on a crowded host.

**How it showed.** 35,000 `ReadVenue` calls a second, of nine bytes each, had funds write the whole venue for each, and leaders were deposed.

**Cause.** Operators' calls counted against no rate.

**Fix.** They count as calls, and the venue's pairs, keys and frozen accounts as their rows.

**Test.** `AllowanceTest.anOperatorsCallsCountToo`.

**Cost.** An operator's key can be rate-limited.
