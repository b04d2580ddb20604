# Timers fired for clients that were still there

**Found** by model testers that had not written the code.

**How it showed.** A WebSocket lost its orders while a change of its timeout waited for the key's rate. Connected FIX sessions of a busy key lost theirs, in three runs of six.

**Cause.** A timer had one call open at a time. No renewal left while a change was retried, or while the last answer lay behind the connection's reports.

**Fix.** Renewals are calls of their own, and go by the clock. [The design](../timer-generations.md) lists the other places where they could wait.

**Tests.** `CancelOnDisconnectTest.aTimerIsRenewedWhileItsChangeWaitsForTheRate`, `soIsTheOneThatAnEarlierConnectionLeft` and `renewalsDoNotWaitForTheirAnswers`, which all fail on 0.5.0;
`DisconnectTimersTest.aRenewalCountsWhileItWaitsBehindABacklog` and `aTimerDoesNotRunWhileItsGatewayHoldsItsRenewerBack`; the planted bug `renewal-waits-for-its-answer`.
