# The copy of an accepted MassQuote read as a rejection

**Found by** the independent check of the promises, which a model ran. [Giving FIX quotes a receipt](fix-quote-had-no-receipt.md) had caused it.

**How it showed.** After a failover, a copy got `QuoteStatus` 5 and `too_late` with no `pair_seq`, which is how a rejection looks. Drop copies heard nothing of it, nor of any other repeated `QuoteID`.

**Cause.** Funds answered `repeated` or `duplicate_id`, and the gateway made up the report.

**Fix.** Funds takes a FIX quote under an accepted one's id as outdated, with no second receipt, so its shard reports it to all. The gateway makes up no outcome.
If a copy is refused, the receipt's origin tells whether this very message was accepted, and it then gets only its acknowledgement. A rejected id is answered as before.

**Tests.** `FixLaddersTest.aRepeatedIdTakesAPairSeqAndReachesDropCopies`, `FixAbsentPartitionTest.norIsACopyOfAMassQuote` and `butAnotherMessageWithItsIdIs`.

**Cost.** About eight bytes in the funds log for each FIX quote. A copy counts towards its key's rate of cancels.
