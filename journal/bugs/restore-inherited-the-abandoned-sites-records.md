# A restore inherited the abandoned site's records

**Found** by a model tester that tried to break the fixes of backups and restores, on real processes.

**How it showed.** After a forced promotion, a restore was given both sites' archives, the old site's first. The venue's records were then the abandoned ones.

**Cause.** A log that ends before the backup was judged by its tag, which both sites share. [Taking each piece from the first copy that follows on](restore-inherited-the-damaged-copy.md) made that show, since the longest file used to win.

**Fix.** An archive with another site's [mark](two-sites-wrote-to-one-archive.md) gives only the logs whose chain leads to the backup. So does one whose last entry such a log contradicts, which needs no mark.

**Test.** `EarlierRecordTest.theOtherSitesLogCountsOnlyIfItsChainLeadsToTheBackup` and `anAbandonedLogWithNoMarkGivesWayToOneThatLeadsToTheBackup`.
