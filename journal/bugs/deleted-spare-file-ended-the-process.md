# A deleted spare file ended the process

Found by a model tester that had not written the code.

**How it showed.** After a `*.spare` file was deleted, a funds member ended at its next segment with `cannot rename`. All members begin a segment at the same position.

**Cause.** `Spares` remembered the names of the files that were ready, and of the one being written.

**Fix.** It passes over a file that has gone, and begins another in place of one that was being written.

**Test.** `LogTest.goesOnWithoutSparesThatWereDeleted`.

**Cost.** One look at a name for each segment, and for each piece of a new spare, on workers.
