# A FIX cancel that named a level took an unrelated order

**Found by** a model tester, on real processes.

**How it showed.** Order 9 rested beside quote 9. A cancel or replace with the level's `OrderID` and `OrigClOrdID` 9 acted on the order.

**Cause.** An `OrderID` that is no number was taken for an engine's placeholder.

**Fix.** A level's `OrderID` gets a Reject. So do the tags of a Logon or a MassQuote on a cancel or a status request, which were taken in silence. Tag 9003 is a term of the order, which they may repeat.

**Tests.** `FixLaddersTest.aCancelOrReplaceOfALevelSparesTheOrderWithItsId` and `aFragmentAndTheVenuesTagsInTheWrongPlaceAreRejected`.
