# Files of quotes were misread, or refused as ambiguous

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** Under the headings `bid,ask`, every quote went out as a pull, and `send` exited with 0. Beside a column of notes, or in a short row, a two-sided quote "could be one cell or two".

**Cause.** The check for misspelt columns compares five letters, which `bids` lacks, and an absent column read as an empty cell. The search for a stray comma took levels for free text.

**Fix.** The singular of a missing column is a misspelling, and a quote needs one of the two columns. Two cells are not one side of a quote if that would have a word, or a level with two colons.

**Test.** `InputFilesTest.levelsUnderOtherHeadingsDoNotPullTheLadder` and `aQuotesTwoSidesAreNotTakenForOneCutCell`.

**Cost.** A file of nothing but pulls needs an empty column `bids`.
