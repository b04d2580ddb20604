# A reports file lacked the events of a pair that was listed during the run

**Found by** a model tester that had not written the code, once, on real processes.

**How it showed.** Another client traded a new pair for one of the file's accounts, and `send --reports` left those events out.

**Cause.** The file's writer knew only the pairs of the start, so the filter dropped all others.

**Fix.** The writer takes the client's later listing before such an event.

**Test.** `ReportFileTest.aPairThatIsListedDuringTheRunHasItsEventsWrittenForTheFilesAccounts`.

**Cost.** One comparison for each event that is written.
