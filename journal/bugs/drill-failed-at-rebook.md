# A drill failed at `venue rebook`

**Found** by following the runbook's restore with `--drill`, on real processes.

**How it showed.** The step exited with 1, and pointed to `venue witness`, which a drill refuses. A script that rehearses a restore stopped there.

**Fix.** In a drill it says that there is nothing to book, prints the empty list, and succeeds.

**Test.** `PayoutLogTest.custodyPaysEachWithdrawalOnceThroughADrillTwoRestoresAndAForcedPromotion`.
