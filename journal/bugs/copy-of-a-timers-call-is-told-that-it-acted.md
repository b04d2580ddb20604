# A copy of a timer's call was told that it had acted

**Found** by a model tester that attacked [the fix for late copies](late-copy-of-a-timers-call-acts-again.md), which made this bug. No release had it.

**How it showed.** A WebSocket set `cancel_on_disconnect`, and then resent an earlier `cancel_after`. The gateway stopped renewing, funds kept the timer, and a connected firm's orders were cancelled.
A program that used its references again after a restart got 200 for each, and had no timer. And a copy that changed nothing could get another answer than its first.

**Cause.** A copy that would undo a later call got its first answer and had no effect. That answer says that the timer is as the call asks, and both the gateway and the firm went by it.

**Fix.** Such a copy fails as an overtaken call does, which the doors give as 503 or 504. One that changes nothing gets its first answer.

**Still open.** A second tester found that a copy with the *same* timeout still ends the gateway's renewals, since funds sees no change in it. Funds would have to fail every copy
that is not its timer's latest call. That was found too late to be built and attacked. The case is `copy-with-the-same-timeout-ends-renewals`.

**Tests.** The three `TimerAnswerTest.aLateCopy…` fail without the fix. Two of them had required the false answer.

**Cost.** A program that uses a reference again within 2 minutes can get 503 until it takes a new one.
