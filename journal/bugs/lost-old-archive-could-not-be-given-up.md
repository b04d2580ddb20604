# An old archive that was lost whole could not be given up

**Found by** a model tester, on real processes.

**How it showed.** With the lines under `[segments]` deleted, as the manual says, a restored venue still refused `up`, or asked for the old archive for ever.

**Cause.** A folder with no old file in reach always counted as away.

**Fix.** Each folder has a line, and one whose line has been deleted waits for nothing. A file with no such table is an earlier release's, and gives up nothing.

**Test.** `EarlierRecordTest.anArchiveThatIsLostWholeIsGivenUpOnlyByDeletingItsLines`.
