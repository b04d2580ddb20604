# FIX said that a ladder stood although all its levels were left out

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** Five levels ended as `short_lock`, and the QuoteStatusReport had the status 0.

**Cause.** The status followed the quote's outcome, which is `applied`.

**Fix.** It is 0 only if a level stands, and otherwise 6.

**Test.** `FixLaddersTest.aLadderWhoseLevelsWereAllLeftOutIsNotSaidToStand`.
