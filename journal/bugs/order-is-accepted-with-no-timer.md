# An order was accepted under cancel on disconnect with no timer running

**Found** by a model tester that had not written the code, who paused the gateway of a FIX session with 60 accounts and a low rate.

**How it showed.** The timers fired. The session heard of it, placed an order and disconnected, and the order stayed for good. An order could likewise overtake the first start of its timer.

**Cause.** The client sent its renewals and lifted the fence in one go, and did not look whether the key's rate had refused them.

**Fix.** It lifts the fence only once each timer that guards the session has been seen running, and takes no new order for an account while its first start is open. See [the design](../timer-generations.md).

**Tests.** `CancelOnDisconnectTest.aFixOrderIsRefusedWhileTheRateKeepsItsFiredTimerFromStarting`, `soIsAProgramsOrderThoughItsCancelGoesThrough` and `noOrderOvertakesTheFirstStartOfItsTimer`,
which all fail on 0.5.0; the planted bug `order-passes-a-fired-timer`.
