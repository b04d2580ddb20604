# An order traded after its client had been told that its timer had fired

**Found** by two model testers that had not written the code, on real processes with two partitions.

**How it showed.** A session under cancel on disconnect sent an order as its partition was killed. Its resting orders were cancelled as `disconnect`, and 5.7 to 9.2 s later the order was accepted, and traded.
With two members paused, it traded 30 to 120 ms after the `disconnect`, in 15 rounds of 15.

**Cause.** The order log fired the timer, and the partition fenced the session only when it read of that. What it had accepted before was matched unless its batch was over a second old.
A renewal in that time was confirmed too.

**The same mistake elsewhere.** A partition that fired a timer itself fenced its sessions only after the last removal. With more orders than one turn removes, the client heard of the first while its new orders were still taken.

**Fix.** The order log remembers each timer that it has fired until the partition has fired it too, and meanwhile has the shards end that account's orders, replaces, quotes and stops as `stale`.
A firing fences when it begins. A leader reads its receipt ahead of a round's requests, and one that returns waits for its first. No renewal is confirmed before the order log has its batch.
[The options](../absent-timers.md) have the first guess, that the wait alone would do, and the costs.

**Tests.** `AbsentTimersTest`: `anOrderInFlightDoesNotOutliveTheTimer` and `noRenewalIsConfirmedOnceTheTimerHasFired`, each for four kinds of absence, and `aLeaderThatReturnsRefusesTheFencedSessionsOrders`.
`DisconnectTimersTest.aSessionIsFencedFromTheFirstRemovalOfALongFiring`.
The simulator's `TimerDrill` now takes a guarded trader's partition away, and `AbsenceWatch` judges what was in flight.
