# A renamed copy of a restored venue's archive hid its original

**Found by** a model tester, on real processes, in [an earlier fix](heir-of-a-copy-never-signed-the-original.md).

**How it showed.** A `history-N` was copied under another name, and restored with `--without-notice`. The original came back and was restored too, and both paid.

**Cause.** `restore` looked for the copy's marks only in a `history-N` inside it.

**Fix.** It also reads those of the folder itself.

**Test.** `PredecessorsTest.aCopyOfARestoredVenuesArchiveNamesItsOriginalUnderAnyName`.
