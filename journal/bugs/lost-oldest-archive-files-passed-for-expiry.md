# The loss of the oldest archived files passed for expiry

**Found by** reading, and then by a model tester on real processes.

**How it showed.** In a venue a minute old, the first files of `funds-0` and `shard-0` were deleted. `audit` passed, and `status` named no hole.

**Cause.** An archive that expires was taken to start at its first file, since after an upgrade it may start anywhere.

**Fix.** Each copy remembers files that it has seen (`ArchiveLandmarks`), in its data folder, so the loss of a whole folder shows too. Whoever deletes files first marks that in the archive.
A bucket's lifecycle rule leaves no mark, so one file of each 6 hours is remembered with its time. What is missing then is an ordinary gap: it is mended, or raises `archive_damaged` until it would have expired.
An earlier release's archive has no landmarks, so it passes, and is watched from its first check on. A copy now also answers for the record from before its time, once it has checked that.

**Not taken.** Inferring a loss from a first file that has not expired. Raised days, a full device and any bucket would give false alarms.

**Tests.** `FundsArchivingTest.theLossOfTheOldestFilesIsNoExpiryUntilTheirDaysAreOver` and the two after it, and `ArchiveReaderTest` for a bucket.

**Cost.** A small file is rewritten every 6 hours for each log, and each expiry syncs a folder.

**Later.** [The landmarks had to be handed on](loss-of-archived-files-was-forgotten.md).
