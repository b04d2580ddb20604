# A restart forgot what the standby had

**Found by** a model, from reading, and staged in a unit test.

**How it showed.** With the standby away and all three members restarted, a read of the ledger would fail at any transfer, however old.

**Cause.** Readers [wait for the standby](ledger-shows-a-withdrawal-that-the-standby-lacks.md), and members knew its progress only in memory.

**Fix.** Each keeps it in a mark (`CopiedMark`).

**Cost.** A rename and a sync every 2 s on each member of a site that has a standby. Transfers of the last 2 s before all three stopped may still wait.

**Test.** `SiteLeaseTest.aMemberThatRestartsStillKnowsHowFarTheStandbyHadTheLog`.
