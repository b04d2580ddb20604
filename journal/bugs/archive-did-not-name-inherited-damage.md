# `archive` did not name a damaged file that the restore had copied itself

**Found** by a model tester that tried to break the fixes of backups and restores, on real processes.

**How it showed.** `restore` named the file, and `archive` then called no old archive needed.

**Cause.** `inherited.toml` was written only if something was left to copy, and without it nothing read [the marks of damage](restore-inherited-the-damaged-copy.md).

**Fix.** It is written for damage too.

**Test.** `EarlierRecordTest.damageIsStillNamedIfTheRestoreCopiedEverything`.
