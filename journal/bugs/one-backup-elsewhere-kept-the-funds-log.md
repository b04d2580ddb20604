# One backup elsewhere kept the funds log for good

**Found by** a model tester, on real processes with `archive_funds_days=0`.

**How it showed.** After one `backup --to`, no scheduled backup ever let go of the archived funds log again. At the peak that is 650 GB a day.

**Cause.** Each backup pins its start, for a shard that is rebuilt from it. A twin's later backups replace its earlier pins. The pin of a backup elsewhere could be replaced only by two more of its kind, and was always wanted.

**Fix.** Such a start is kept only while it is one of the two latest of any backups.

**Test.** `BackupPinsTest.theStartOfABackupElsewhereGivesWayToTwoLaterBackups`.
