# FIX left out an order's acknowledgement after another pair's breaker had tripped

**Found by** a model reviewer, in 2 of 80 fresh seeds of `sim --auctions --fix` (22898790336662 and 22898790336665, at `b4da2586`). An order traded, and neither
its session nor the drop copy got the `ExecType=0` before its fill. It was never released.

**Cause.** The client marks the first event of a request's later piece as `continued`, and cleared the mark only when it gave that event. Until auctions, each piece had one.
An order that has tripped the breaker can spend a whole entry on joining, with no event. The mark then went to the next request from another shard,
which the FIX server took for one that it had acknowledged already.

**Fix.** A new request clears the mark.

**Test.** `SessionTest.aPieceWithNoEventDoesNotMarkAnotherRequestAsContinued`, which fails without the fix. Both seeds pass with it.
