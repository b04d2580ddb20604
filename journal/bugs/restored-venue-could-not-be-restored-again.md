# A restored venue with an archive on each host could not be restored again

**Found** by a model tester, on real processes.

**How it showed.** With nothing damaged and every archive named, `restore` said that the ledger was missing at position 0.

**Cause.** Each host got all of `history-N/`, with logs that it does not run. Those kept the old history's tag, and one such log made `EarlierRecord` drop the whole archive, with no word.

**Fix.** Each log is judged by itself, and what is left out is named, and stays out of the background copy too. Inherited files get the new history's tag.
For those that earlier builds copied, the folder's name counts before the tag, in the replay as well.

**Test.** `EarlierRecordTest.aLogThatAHostOnlyInheritedDoesNotHideItsLedger` and `aLogThatMayBeAnotherHistorysStaysOutOfTheBackgroundCopyToo`.
