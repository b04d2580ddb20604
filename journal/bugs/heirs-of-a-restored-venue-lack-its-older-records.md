# A restored venue's standby, or its next restore, lacked the older records

**Found by** a model tester, on real processes, and for the restore by reading.

**How it showed.** `standby init` ran while a restored venue was copying the old archive. After the switch, 238 of an account's 1,000 closed orders were left, and `audit` passed.

**Cause.** Both read only the venue's own archive, without what it had yet to copy.

**Fix.** They read through to the earlier archive, and copy all at once. If that is out of reach, they name what is missing. A backup in the archive now has `inherited.toml`, without its buckets, so a restore from it only names what is still in an earlier bucket.

**Cost.** Such a restore copies the whole record before it returns.

**Test.** `OrderRecordTest.aStandbyAndASecondRestoreGetWhatARestoredVenueHasYetToCopy`.
