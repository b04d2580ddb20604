# A QuoteCancel under a rejected quote's id had no receipt

**Found by** a model tester, once. A model then staged it in the simulator.

**How it showed.** Such a pull had applied, and its copy met an absent partition. The copy was told the quote's rejection, `pair_cancel_only`. A first sending beyond the key's rate was told `duplicate_id`, which nobody retries.

**Cause.** One id had room for one receipt on each pair.

**Fix.** The pull's receipt has a place of its own.

**Tests.** `FixAbsentPartitionTest.theCopyOfAPullIsNotGivenTheRejectionOfTheQuoteWithItsId`, `FixLaddersTest.aRefusedPullUnderARejectedIdIsNoDuplicate`.
