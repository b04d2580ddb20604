# Missed FIX fills had no ClOrdID

**Found by** a model tester, in 27 fills of a random load.

**How it showed.** After an absence that outlasted the logs, a level's fills had no tag 11. Nor had those of an order whose `ClOrdID` was a large number, such as half of all random 63-bit ones. Trade cancels were the same.

**Cause.** The ledger has only an order's number. A report made from it left `ClOrdID` out wherever that number could be the hash of a text. It did so even where the session knew that there was no text.

**Fix.** `Executions.named` is the one place that decides. A level has no text, a trading session's row is exact, and so is a stored report that was not itself missed.
A drop copy with no row for the order still cannot tell such a number from a hash, and leaves the tag out rather than invent one. The manual now says which numbers those are.

**Test.** `FixGapTest.missedFillsAndTheirTradeCancelsHaveAClOrdIdThatCouldBeAHash`.
