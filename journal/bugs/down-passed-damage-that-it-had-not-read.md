# `down` passed damage that it had not read

**Found by** reading. It is what [an earlier fix](down-misses-a-gap-between-checks.md) left.

**How it showed.** A member reads its archive back for 2 s as it stops. A flipped bit beyond that went unseen, `down` succeeded, and a restore would have stopped there.

**Cause.** Running out of time counted as finding nothing.

**Fix.** The member leaves a note of the stretch (`UnreadStretch`), and `down` reads it once the processes have stopped. A rolling restart is no slower.

**Test.** `FundsArchivingTest.aStopLeavesToDownWhatItHadNoTimeToReadBack`.

**Cost.** `down` can take as long as reading the funds log since the last backup.
