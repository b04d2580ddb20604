# FIX status requests denied a ladder that stood

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A maker that went on quoting got `none` for 2 to 3% of its mass status requests. A status request for a standing level got `unknown`.

**Cause.** The list was brought up to date by dropping what had ended since, without adding what had been placed. A single request was looked up by its `ClOrdID` alone.

**Fix.** All events since the listing apply, to orders too. A level's `OrderID` is looked up among the account's open orders.

**Test.** `FixLaddersTest.aMassStatusThatAQuoteOvertakesListsTheNewLadder` and `aStatusRequestFindsALevelByItsOrderId`.
