# A cancel of an id that was never used made the account's later copies too old

**Found by** a model tester that had not written the code, by reading [an earlier fix](resent-copy-placed-as-new.md). No release had it.

**How it showed.** A cancel names a large id by mistake. Once its receipt has gone, every undated copy with a lower id is `too_old`, for good, although the account's ids rise.

**Cause.** The mark that a cancel leaves for a missing target raised the account's highest forgotten id.

**Fix.** A target above its cancel's own id is kept by itself when its mark is dropped. It cannot simply be forgotten, as it may be a real order's from another counter.

**Cost.** Up to 65,536 such ids in a partition, which stay. Later ones raise the highest id as before, which errs towards `too_old`.

**Test.** `ResentTest.aCancelOfAnIdThatWasNeverUsedMakesNoOtherTooOld`.
