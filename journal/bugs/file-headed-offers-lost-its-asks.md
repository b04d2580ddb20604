# A file headed `bids,offers` lost its asks

**Found by** a model tester, by reading.

**Cause.** One of the two columns was enough, and `offers` is no misspelling of `asks`, so it was ignored with a notice.

**Fix.** In a file with only one of them, a quote that has levels under an ignored heading refuses the file.

**Test.** `InputFilesTest.levelsUnderOtherHeadingsDoNotPullTheLadder`.

**A second model tester** showed that a level with an exponent still passed for no level. `InputFilesTest.levelsWithAnExponentUnderAnotherHeadingAreRefusedToo` has that.
