# A copy of the archive passed for the archive

**Found by** a model tester, on real processes. A model found the other two ways by reading.

**How it showed.** Run in a folder with an older copy of the archive, `audit` passed although every real backup was damaged. `backup` there wrote into the copy, and told funds that the twins' archive had it.
And `audit` passed while a host that never got `archive.toml` still archived to its folder.

**Cause.** A command judged by its own host's files which archive a process uses. Without that process's data folder, any count of visits would do.

**Fix.** The command asks the process to leave a new sign in its archive, and looks for that (`ArchiveUsers`). The answer also says whether it uses a bucket.

**Not taken.** Asking for the count of visits. A quiet process does not visit, so a copy can have the latest.

**Tests.** `ScheduledBackupTest.aCopyOfTheArchiveStandsForItNeitherInAnAuditNorInABackup` and `BucketMoveTest.anAuditNamesTheProcessesThatHaveMissedAMove`.

**Cost.** An audit renames one empty file in the archive for each process.
