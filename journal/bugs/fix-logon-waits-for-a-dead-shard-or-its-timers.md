# A FIX Logon waited for a dead shard, or for its own timers

**Found** by a model tester that had not written the code, on running processes, and by reading.

**How it showed.** While a shard was down, a drop copy of more than eight accounts was refused its first Logon, and so was a session that changed its accounts. A session whose timers had fired was dropped 10 s after each Logon, if its key's rate could not start them all by then.

**Cause.** The listing of open orders had to be no older than the subscription, and so waited for every shard. All timers were started at once, and a call that timed out ended the session.

**Fix.** After a second without a page, a drop copy lists the orders as far as funds has got, and subscribes from there, so the listing need not be new. A trading session that changes its accounts lists nothing: it goes on from its cursor, since it can
have no orders in an account that it adds. Timers that the rate refuses are started one at a time, that of a waiting order first, and no call of theirs ends the session. A Logon that found no room for a timer said nothing, and now sends a News message.

**Cost.** A trading session that changes its accounts now gets the reports that it was owed for those that it keeps. An order waits at most 2 s for its timer.

**Tests.** `FixHindranceTest.aDropCopyStartsBesideADeadShard`, `aSessionChangesItsManyAccountsBesideADeadShard` and `firedTimersThatTheRateHoldsUpKeepNeitherTheSessionNorAnOrderBack`.
