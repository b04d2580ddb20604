# A loss of archived files was forgotten by a move or a restore

**Found by** a model tester, on real processes. Another saw once that a restored venue passed `audit` after its old archive had expired files that it had yet to copy.

**How it showed.** A shard's first archived files were lost, and `audit` said so. Once both twins had moved, or the venue had been restored, it passed.

**Cause.** Only a copy's own data folder knew how far back the record went, and since when it may have no hole. A new copy took the first file for the start, and excused every older hole.

**Fix.** That knowledge is an `Inventory`. A copy that is asked for entries which it lacks, and answers for, sends it along. The asker adopts it once nobody can fill the gap, which is before it counts as whole.
A backup's manifest has it too. A restore names what is missing, and gives the inventory to the new data folders. So does `standby init`.
At first they did so only for a log that was short or had yet to be copied. A model tester then lost files between the restore and the first start, and `audit` passed.

**Not taken.** Handing it on at every move. A new copy would raise the alarm while it is still filling its archive, and hosts drop files at different times.
An alarm for a log of which a restore finds nothing: a drill from a backup that stands alone could not pass `audit`.

**Tests.** `FundsArchivingTest.aLossIsStillKnownOnceEveryCopyHasBeenReplaced` and `ScheduledBackupTest.aRestoredVenueMissesTheOldestFilesOfItsRecord`.

**Cost.** About 2 KB of manifest for each log, and a call to each copy. A restored host whose archive is empty raises `archive_damaged` until it has the record from the others.
