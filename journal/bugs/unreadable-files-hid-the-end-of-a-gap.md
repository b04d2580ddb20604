# Unreadable files hid the end of a gap in the ledger

**Found by** a model tester, on real processes, in [the fix for searches after a gap](gap-in-the-ledger-stopped-every-later-search.md).

**How it showed.** Three of five archived files were emptied, and the index was lost. `trades --from` a time well after them failed, and worked once they were deleted.

**Cause.** The search for the file to go on from halved the list of files, and took an unreadable one for too late.

**Fix.** It begins at the first readable file after the gap, which must start before the wanted time.

**Test.** `LedgerSearchTest.filesThatAreThereAndUnreadableAreAGapToo`, which fails without the fix.
