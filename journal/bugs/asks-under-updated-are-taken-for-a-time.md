# An ask under `updated_asks` was taken for a time of day

**Found** by a model tester that read the change which lets a one-sided file of quotes have a time of day.

**How it showed.** With a column `bids`, and `12:50` under `updated_asks`, `send` succeeded and pulled the standing ask.

**Cause.** A heading counted as one of times if it held "date", which "updated" does.

**Fix.** "Update" no longer counts, and nor does any heading that names a side. Such a file is refused.

**Test.** `InputFilesTest.aTimeOfDayIsNoLevelIfItsHeadingSaysSo`.
