# The checker judged a replace by a later order

**Found by** the simulator's seed 1000190, once a change to the pins had moved its timing. The product was right.

**How it showed.** `JUSTIFIED_REJECTION`: a replace was rejected for want of money that the account had.

**Cause.** The replace was of a bid, and the account could not pay for it. A cut link held the answer up for 44 ms. Meanwhile the client cancelled the bid, and used its id again for an ask, whose events came by way of the shard.
The checker looked the target up when the rejection arrived, and so priced the replace as the ask's.

**Fix.** A rejection is not held against an order that was sent after the replace. The checker already made that exception while such an order was in flight.

**Test.** `PromisesTest.aReplacesLateRejectionIsNotHeldAgainstALaterOrderWithItsTargetsId`.
