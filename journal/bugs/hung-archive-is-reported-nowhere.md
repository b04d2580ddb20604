# An archive that hung was reported nowhere, and `audit` waited for it for ever

Found by a model tester that had not written the code.

**How it showed.** Calls on `archive/` blocked, as on a network's file system whose server is away. A minute after a withdrawal was paid, a restore would still have undone it.
No note, metric or status said so, `ready-to-stop` counted the archives as whole, and `audit` never ended.

**Cause.** An archive was failing only once a call had returned with an error.

**Fix.** `ArchiveWatch` gives out the workers that archive the ledger and the funds log, and check them. If one has had work for half a minute and finished none, the archive is away:
the process says so, raises `archive_failing`, is not whole, and tells an audit that it cannot be reached. A search that hangs in it fails. Ticks are counted and not the clock, so a paused process does not blame the archive.

**Tests.** `ArchivingTest.anArchiveThatHangsIsNotWholeAndItsAuditEnds` and `LogShipperTest.anArchiveThatHangsIsFailing`. The search has no test.

**Cost.** Storage that takes over half a minute for one segment is called away until that is stored.
