# A backup asked its own host whether the old ledger had been copied

**Found by** a model tester, on real processes.

**How it showed.** A venue with a gap in its ledger was restored onto hosts with an archive each. `backup --to` in the operator's folder then failed for good.

**Cause.** A gap is passed over only once the old archive's ledger has been copied. The command looked for that in its own folder's archive, into which nobody copies.

**Fix.** It asks both twins.

**Test.** `ScheduledBackupTest.theTwinsAndNotTheCommandsHostSayWhetherAGapIsOne`.
