# A copy of a timer's call hid a firing, ended the renewals or unbound the session

**Found** by model testers that had not written the code. Three of the four cases were known issues of 0.5.0.

**How it showed.** A retry after a lost answer said that a fired timer was running. A copy that the network had held started the timer again. A WebSocket's resent `cancel_after` ended the
renewals of its later `cancel_on_disconnect`. After an HTTP copy of a stream's call, the firing no longer stopped that stream's order.

**Cause.** One call both started and renewed, and bound the timer to whoever sent it.

**Fix.** [Generations](../timer-generations.md). No call unbinds a session.

**Tests.** `DisconnectTimersTest.noCallFromBeforeAFiringHidesItOrStartsTheTimer`, `aLateCopyOfAStopOrRenewalLeavesALaterTimerToFire` and
`aFiringFencesEverySessionThatStartedTheTimerWhoeverCallsAfterwards`; `CancelOnDisconnectTest.aRenewalTellsOfAFiringThoughAnotherProgramHasStartedTheTimerSince`, which fails on 0.5.0.
