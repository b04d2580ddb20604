# A two-sided quote was refused as ambiguous

**Found by** a model developer, who wrote a file of orders again in 66 ways that people and spreadsheets save one.

**How it showed.** If the file ended with a column of notes, or each line with a comma, `send` refused it: `'1199.5:2 1199:1.5,1260.25:3' could be one cell or two`. Nothing was sent or misread.

**Cause.** `SecondReading` looks for a cell that a stray comma has cut in two. It took `bids` and `asks` for free text, of which any two cells could be one.

**Fix.** Two cells cannot be one side of a quote if a level would then have two colons, or a letter other than an exponent's. `101:3` before a note of `5` is still refused, since it may be 3.5.

**Test.** `InputFilesTest.aQuotesTwoSidesAreNotTakenForOneCutCell`, which fails without the fix.
