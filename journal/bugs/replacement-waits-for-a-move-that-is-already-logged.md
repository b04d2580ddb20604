# `process replace` waited for a move that was already logged

Found by a model tester that had not written the code, on real processes.

**How it showed.** In a later partition with no leader, the command now and then failed, saying that a survivor "has been given a later one". The cluster had the new address, and the file the old.

**Cause.** The first survivor passed the move on, and partition 0 logged it, before the second was asked. That one looked for it only among the moves that are not logged.

**Fix.** It also answers yes if what it keeps on its disk has the member at that address.

**Test.** `RelocationTest.oneThatHasBeenLoggedMeanwhileCountsAsTakenAndNoOtherDoes`.

**Cost.** None.
