# A standby was ready without the older record of orders

**Found by** a model tester that had not written the code, on real processes. No release had it.

**How it showed.** A standby that could not read the live site's archive was called ready. Once that site was lost, the older closed orders and events were gone.

**Cause.** `standby init` copied only the latest 256 MiB, as a restore does, and left the rest to processes that need not be able to reach it.

**Fix.** It copies all of it. So it takes longer as the venue ages, as it already did for the ledger.
And a list of closed orders, which had ended early in silence, now gives the time before which the archive lacks some; `OrderRecordTest` covers that.

**Test.** `StandbyUpkeepTest.aNewStandbyHasTheWholeRecordInItsOwnArchive`, which fails without the fix.
