# Three timers left orders unguarded

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A FIX Logon found no room for its timer, and none was started once there was room. A WebSocket's `cancel_after`, under the name of its `cancel_on_disconnect`, never fired.
A killed example maker kept its ladder while another pair's maker ran.

**Cause.** Only the next order tried again. The gateway ended its own renewals at a stop, and not at a start. The example gave every timer one name.

**Fix.** The session tries again twice a second. A start takes the timer over. The example names its timer for its pair.

**Test.** `CancelOnDisconnectTest.aLogonsTimerThatFoundNoRoomStartsOnceThereIsSome` and `aTimerThatTheFirmStartsItselfIsNoLongerRenewedForIt`.
