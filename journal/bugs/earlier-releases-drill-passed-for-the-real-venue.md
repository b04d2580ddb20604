# An earlier release's drill passed for the real venue

**Found by** a model tester, on real processes.

**How it showed.** A drill that 0.6.0-SNAPSHOT had restored was upgraded, and its backup restored. That venue opened with no override, and paid beside the real one.

**Cause.** That release marked no drill, so the drill's members marked their archive as watched.

**Fix.** Only a real restore notes its predecessors. A restored folder without those notes makes no marks, and its standby is a drill.

**Cost.** A real venue that 0.5.0 restored has no notes either. A restore of it needs `--without-notice` until the operator has taken the runbook's step.

**What stays.** Such a drill's `history-N/` cannot be told from a real venue's, so it gets no mark: that would hide a real venue's archive from `restore`. On shared storage, `restore` then refuses until it is told which is meant. A standby that the earlier release made of a drill cannot be told either. The upgrade steps say to delete both.

**Test.** `PredecessorsTest.theHeirOfAnEarlierReleasesDrillNeedsTheOperatorsWordToo`.
