# Cancel on disconnect followed the wrong signs of life

**Found** by a model tester that had not written the code, in five cases.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A silent WebSocket with 300 calls waiting kept its orders | The gateway had stopped reading, and counted that as hearing the client | Renewals last only for the limit of silence after a frame that was read. The gateway reads ahead, within a bound, to see pongs | `ProxyTest.timersAreRenewedOnlyWhileTheFirmIsHeard`, `BacklogTest` |
| A displaced Java client or FIX connection renewed the timer, or set a shorter one | Funds took a timer from any connection | It takes a session's timer only from the connection of the latest attach | `TakeoverTest` |
| An HTTP order got `timer_fired` for an account with no timer | HTTP's timers fenced the session that the key's requests share | They name no session | `ProxyTest.aSharedSessionsTimersFenceNobody` |
| `send` left orders in the book | It skipped the timer of a row that it rejected itself | The timer is set first | `ControlsTest` |
| A stream was closed after 1 s of silence under a timeout of 60 s | Its limit only ever shortened | The limit is that of the shortest timer being renewed | `ProxyTest.theShortestTimeoutIsThatOfTheTimersStillRenewed` |

**Cost.** A live client that has more than 1,024 operations waiting, for longer than its timeout, loses its orders, as a Java client behind its own backlog does.
A program on the binary protocol that names a session in `CancelAfter` must send it on that session's connection.
