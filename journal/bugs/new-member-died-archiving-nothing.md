# A member of a new partition died when the whole log was archived

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** With `archive_funds_log=1`, `partition add` failed with a `NullPointerException` in a new member.

**Cause.** Its log had no entry yet after its snapshot. Archiving that empty stretch made no file, and then looked for the file to grow.

**Fix.** An empty stretch is archived already.

**Test.** `ArchiveTailTest.hasNothingToDoForALogWithNoEntryYet`.

**Cost.** None known.
