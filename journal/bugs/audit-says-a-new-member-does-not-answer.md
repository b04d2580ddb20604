# The audit after a split once said that a new member does not answer

Found by a model that ran the full tests five times, in `GrowthRunbookTest.aNewPartitionKeepsOrdersAndBatchesFromBeforeIt`.

**How it showed.** Once, on an idle host, as `funds-3 does not answer`. The test had deleted its processes' notes, and 108 more runs passed.

**Cause.** Not proven. There are two candidates, and both are removed. The test sends an old deposit again, and funds had [a race there](old-deposit-races-for-the-links.md) that could end a member.
And the audit judged by one survey, so a link that was just being dialled, or had dropped for a moment, counted as a missing copy.

**Fix.** The audit gives a missing copy three seconds to answer. A system test that fails now prints and keeps its processes' notes (`FailureNotes`), so a second failure would show its cause.

**Tests.** `FailureNotesTest`, and `CurrentReadsTest.anAuditWaitsForAProcessThatItHasOnlyJustHeardOf`.

**Cost.** An audit with a process down takes three seconds longer.
