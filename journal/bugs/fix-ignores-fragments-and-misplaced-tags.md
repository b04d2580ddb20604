# FIX took a fragment for a ladder, and ignored the venue's tags in the wrong place

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** The first half of a MassQuote in two messages replaced the ladder. An order or a Logon with the tags of a protection was taken, and had none.
And a session that had once quoted 16,384 pairs could never quote another.

**Cause.** `TotNoQuoteEntries` could have any value. The venue's tags were forbidden one by one. No quoted pair was ever freed.

**Fix.** A set with fewer entries than its total gets a Reject. One table says where each of the venue's tags belongs. A full table of pairs drops those without a ladder.

**Test.** `FixLaddersTest.aFragmentAndTheVenuesTagsInTheWrongPlaceAreRejected`. The full table has no test in the suite.
