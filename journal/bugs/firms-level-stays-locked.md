# A level that another account of its firm cancelled stayed locked

**Found by** the checker, in 16 of the first 60 runs of `sim --terms --quotes --auctions`. No release had it.

**How it showed.** An account with no open order still had money locked, for good. It needed two funds partitions.

**Cause.** A partition gets only a digest of the entries that other partitions' batches cause. The digest left out a request whose only events were changes of a ladder,
since until firms came those were always the requester's own. So the level's partition never heard that `cancel_maker` had ended it, unless the order also traded.

**Fix.** `Digests` compares the ladder's account with the request's, as it did for orders.

**Wrong guess.** The fault was sought in funds, in matching and in the new rules of the checker, which all read rightly. The reference book agreed with the shard byte for byte. Only the stream between them was wrong.

**Tests.** `DigestsTest.keepsARequestThatEndsALevelOfAnotherAccount`, and `TermsSeedsTest`.
