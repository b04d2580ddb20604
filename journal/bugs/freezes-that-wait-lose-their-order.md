# Freezes and unfreezes that waited lost their order, and used up their key's rate

**Found by** reading, and then staged in tests. A model tester found the use of the rate, on real processes.

**How it showed.** An unfreeze that had only been refused as `rate_limited` lifted a later freeze. A paced freeze landed after a later unfreeze had said `done`. With 500 paced unfreezes, the key's reads got 429.

**Cause.** The leader remembered only the unfreezes that had got past the rate. It charged every retry as a call that writes the whole venue.

**Fix.** `FreezeOrder` keeps both kinds in the order in which they first came, also beyond the rate. A freeze declines the unfreezes before it. An unfreeze waits for a freeze before it, for as long as that is tried again within 2 s. An action that is put off costs nothing.

**What remains.** The order is the leader's memory: after a failover, or beyond 1,024 of a key's, calls that are under way at once count in the order in which they come again.

**Tests.** `OperatorTest.aPacedFreezeDoesNotLandAfterALaterUnfreeze` and the three after it.
