# `deposit` and `withdraw` listed only 1,000 of the rows that moved nothing

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** Of 1,200 short rows in a payout, 200 were never listed, and so looked paid.

**Cause.** The command cut its list, and did not say so.

**Fix.** It lists them all.

**Test.** `EndToEndTest.moneyMovesOnceAndBadFilesMoveNone`.

**Cost.** None known.
