# Fills went missing, or came twice, while the index changed

**Found by** a model tester of the [merged index](../merged-index.md), on real processes with small segments and no fault. No release had it.

**How it showed.** About one page of `fills` in 120 stepped over a stretch, as from fill 898 to 639, or repeated one, with status 200.

**Cause.** The search asked the index twice for each part of the ledger: once to search it, and later again for where it began. A search now yields between steps, and the index goes on meanwhile.
A merge moved that start back, which left a hole, and a new leaf moved it on, which repeated fills. No test changed the index within a search.

**Fix.** Each part ends where the part that was searched began, as the forward searches already had it.

**Test.** `OldLedgerTest.anIndexThatChangesDuringASearchRepeatsNoFillAndSkipsNone`. Four of its five cases failed before.
