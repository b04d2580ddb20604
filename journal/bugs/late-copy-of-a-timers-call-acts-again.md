# A late copy of a timer's call acted again

**Found by** a model tester that had not written the code, on real processes. It is fixed in part.

**How it showed.** A proxy held an HTTP `cancel-after` with a `reference` for 3 s. The firm sent a copy to another gateway, got 200, and went on.
A held stop then ended a later timer, so a dead firm's order stayed open. A held renewal started a timer that had fired, so the next renewal said that it was running.

**Cause.** Funds knew only the token of a timer's last start or stop. Even that chose just the answer, and the call was still applied.

**Fix.** The leader remembers for 2 minutes the calls that it has taken (`TimerCopies`). A copy that would undo a later call [fails](copy-of-a-timers-call-is-told-that-it-acted.md), and changes nothing.

**Still open.** A copy that is the first call after a firing starts the timer, and is told of the firing. Funds cannot tell a held copy from that of a firm which has had no answer yet, and which needs both.

| Way out | Why not |
|---|---|
| Give it the first answer, and no effect | The firm that is waiting would not hear of the firing, and would have no timer. That case needs only a gateway's death |
| Tell the next call of the firing too | That firm would be told twice, and may place its orders twice |
| Refuse it for good | True for both, but a firm that resends until it gets 200 would be without a timer |

A new leader remembers nothing, and a busy one at least the last 65,536 calls. Logging them would put every renewal in the log.

**Cost.** A few MiB in a busy leader. A `reference` that is used again within 2 minutes, with the same timer and timeout, may now get 503.

**Tests.** `TimerAnswerTest.aLateCopyOfAStopLeavesALaterTimerRunning` and `aLateCopyOfAStartOrRenewalLeavesAStoppedTimerStopped`. The case `late-copy-of-cancel-after-hides-a-fired-timer` is expected to fail.
