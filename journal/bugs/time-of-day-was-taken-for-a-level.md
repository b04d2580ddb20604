# A time of day was taken for a quote's level

**Found by** a model, by reading.

**How it showed.** A file with `bids`, no `asks`, and `09:30` in an ignored column was refused.

**Cause.** The guard against levels under another heading went by the cell alone.

**Fix.** A time of day passes under a heading that speaks of time. Elsewhere it is still refused, even with a leading zero, since a spreadsheet may save the level `9:30` that way.

**Test.** `InputFilesTest.aTimeOfDayIsNoLevelIfItsHeadingSaysSo`.
