# A lost oldest file passed as trimming

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** One twin lost its oldest segment while settlement was down. It counted as whole, a new twin copied its short log, the good twin deleted its own, and 10,000 trades never settled.

**Cause.** A log took its first file for its start.

**Fix.** An empty file's name says how far the log was trimmed, and moves before any segment goes. Renaming it needs no free space. A first file beyond it is a hole. A log with no
mark, as after an upgrade or a restore, is whole only once every consumer's pin is past its first file, or every other copy has said where its own files start (`StartInquiry`).
Pins alone would not do: in the case found, the consumer was down.

Giving up a hole in the middle of a segment also deleted that segment's later entries, and fetched them again. They are now copied first, and settlement archives what it can read of the rest.

**Cost.** A rename and a sync of a folder for each trim. A new message, `ASK_START`.

**Tests.** `LogTest.aLostFirstFileIsAHoleAndNotTrimming` and `keepsItsOwnEntriesAfterTheMiddleOfASegmentThatItSkipsTo`, `StoreTest.aLostOldestFileIsRepairedBeforeTheCopyIsWhole`, and the drill `LOST_FILE`.
