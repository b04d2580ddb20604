# The funds archive gave up while it was away

**Found by** a model tester that had not written the code, by reading. The manual admitted it.

**How it showed.** At half of the disk budget the members trimmed what they had not archived. Until the next backup, a restore then lost all that followed.

**Cause.** Trading was put before the archive.

**Fix.** Members hold all that follows the last backup until it is archived. A new backup lets go of it. An archive that is empty, though a member has written to it since that backup, is away too:
otherwise storage that is not mounted would take the entries.

**Cost.** After the first backup, an archive that stays away ends with orders refused as `disk_full`, and much sooner than the ledger alone would bring that about: the funds log is many times its size.

**Test.** `RecoveryRunbookTest.aFailedArchiveHoldsTheFundsLogUntilABackupCoversItsGap`. It takes the place of a test that required the old behaviour, and keeps its checks of what a restore says.
