# A FIX pull that crosses a relisting is not acknowledged

**Found** by the fresh seeds for release 0.7.0: `sim --seed 385556267812 --everything --fix`, at `ba7d9e0a9`. It was never seen on real processes.

**How it showed.** Five MassQuotes that failed, and so only pulled, had their QuoteStatusReports but no MassQuoteAcknowledgement. The pulls took effect.
By reading, such a message stays undecided, so its session takes no more requests once 65,536 have followed it, until it logs on again.

**Cause.** The gateway had not heard of a relisting, and funds moved each pull to the pair's new id. The shard's result came ahead of funds' answer, so the acceptance was made from the result, with the new id.
`QuoteEntry` looked for the message's part by the id that it had sent, and found none.

**Fix.** An answer with another id belongs to the part that names the same symbol.

**Test.** `FixLaddersTest.aPullThatCrossesARelistingIsAcknowledged`.
