# `--to 9999-12-31` was refused as if it were no date

**Found by** a model tester that had not written the code.

**Cause.** That date has no stamp, and the overflow was reported like a spelling mistake.

**Fix.** A later date than any stamp stands for the last one.

**Test.** `PeriodOptionsTest`.

**Cost.** None known.
