# A ladder could be removed only once

**Found by:** the independent checker, on its first runs of `sim --quotes` (seeds 2 and 3). A model that had not built quotes wrote its rules. No release had the bug.

**How it showed:** a quote, a mass cancel, a quote and a mass cancel came within one round trip. The second mass cancel was `applied`, and the second quote's levels traded on. A timer or a freeze passed over such a ladder too.

**Cause:** funds sends each order one removal, and marks it. A ladder's stand-in among the orders outlives its removal if another quote is on its way, and kept the mark.

**Fix:** each quote with levels renews the stand-in, which clears the mark.

**Test:** `QuoteTest.aLadderThatWasQuotedRightBehindItsRemovalCanBeRemovedAgain`. It fails without the fix.
