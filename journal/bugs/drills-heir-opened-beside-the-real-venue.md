# A drill's heir opened beside the real venue

**Found by** a model tester, from reading, and staged in a unit test.

**How it showed.** A drill's backup was restored without `--drill`. That needed no override to open, and the real venue got no notice.

**Cause.** A restored venue ends the cluster that logged its last entry, and trusts that one to have ended those before. A drill never does.

**Fix.** A drill's members do not mark their archive as watched, so its heir opens only on the operator's word.

**Failed try.** Another model tester showed on real processes that a drill's standby still made marks. `standby init` now hands the drill's mark on.

**Test.** `PredecessorsTest.theHeirOfADrillNeedsTheOperatorsWordSinceTheRealVenueStillRuns` and `theHeirOfADrillsPromotedStandbyNeedsTheOperatorsWordToo`.
