# The runbook's step left a real venue's standby a drill

**Found by** a model tester, on real processes, in [an earlier fix](earlier-releases-drill-passed-for-the-real-venue.md).

**How it showed.** A real venue that 0.5.0 restored got a standby, and only then the step that declares it real. After a switch, a restore of the promoted site could open only with `--without-notice`.

**Cause.** Such a venue cannot be told from a drill, so its standby gets a drill's mark. The step did not take that back.

**Fix.** The step deletes the standby's mark too. Only the operator knows which of the two the venue is, so the code is unchanged.

**Test.** `PredecessorsTest.theHeirOfAnEarlierReleasesDrillNeedsTheOperatorsWordToo` takes both steps.
