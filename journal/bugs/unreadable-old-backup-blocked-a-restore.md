# An old backup that could not be fetched blocked a restore

**Found** by a model tester that tried to break the fixes of backups and restores, on real processes.

**How it showed.** A bucket answered 403 for its oldest backup, as for an object in cold storage, and `restore` failed although the later ones were sound.

**Cause.** [Ordering backups by the log](backups-were-ordered-by-their-names.md) made this bug, since it reads every manifest. No release had it.

**Fix.** A bucket's backup whose manifest cannot be fetched is named, and passed over.

**Test.** `BackupShelfTest.oneThatABucketWillNotGiveIsPassedOver`.
