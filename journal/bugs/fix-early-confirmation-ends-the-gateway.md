# A read-only FIX client could end a gateway

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** The client asked for a resend, stopped reading, confirmed, and sent 3 MB. Each gateway died of an `ArrayIndexOutOfBoundsException`.

**Cause.** The tape was trimmed past the place from which the gateway sent, which stood still behind the resend. And any exception of a session ended the process.

**Fix.** That place moves up with the tape's start; no unsent message can lie between. `GuardedThread` ends only the connection whose task or listener throws, writes nothing more of it, and notes the trace. The simulator still fails on one.

**Tests.** `FixResumeTest.aTrimMayPassThePlaceFromWhichTheGatewaySends` and `FixConnectionTest.anExceptionEndsOnlyItsOwnSession`. The simulated socket can now be unwritable.

**Cost.** None known.
