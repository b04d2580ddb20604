# A late notice ended the venue's own standby

**Found by** a model tester, on real processes. [An earlier fix](ordinary-opening-wrote-off-an-archive-that-was-away.md) had widened it to ordinary openings. One form is open.

**How it showed.** A restored venue's standby was made at the path of an old cluster's folder. The live site posted its own notice there, the standby ended for good, and withdrawals timed out.
That took an old archive that was still owed its notice, or a member with a new disk, which owes them all again.

**Cause.** A late notice went to any archive that had marks with the venue's id. A standby's file names no history, so any notice ends it.

**Fix.** The marks name their members' folders. If one of those is a standby that follows this very cluster, and the archive has that standby's owner's mark, the archive is left alone, and the debt stands.

**What stays.** A member that reaches the standby's archive and cannot read its folder still posts. That takes a standby on other machines, on an old archive's emptied storage or prefix. The runbook has the step that prevents it.

| Considered | Why not |
|---|---|
| Spare every standby's archive, or go by the site's number | The old cluster's standby has the same number, and could then pay beside this venue |
| Go by the age of the marks | It trusts two sites' clocks with whether two venues pay |
| Have a standby write whom it follows into its archive | That would close it, but was too late a change of format for this release |

**Tests.** `PredecessorsTest.anOpenVenueSparesItsOwnStandbyAtAnOldArchivesPathAndStillOwesThatArchive`, and `anOpenVenueStillEndsTheOldClustersStandby` for what must not change.
`verify/known-issues/cases/slow/late-notice-ends-a-standby-on-an-old-archives-storage.py` is expected to fail.

**Since 0.7.0** [the payout log](../payout-log.md) has replaced all of this, and its known issue and case are gone.
