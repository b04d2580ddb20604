# A crowd never recovered from a backlog

**Found by** model testers, on real processes.

**How it showed.** 9,000 clients sent half of what a slowed leader could take, and funds was paused for 30 s. 70 s later more requests waited than at its return, and 16 were forwarded for each that was matched.
A cancel also lost its priority once its connection had waited for 3 s, and took 5.6 s where another took 1.0.

**Cause.** A client with no answer for 3 s attached again and resent its whole window. The copies lengthened the queue, which made more clients resend. No cancel may pass a queued attach.

**Fix.** The timer sends only an empty run, which funds answers only if it has dropped the session. The backlog of the same case is gone 25 s after the pause, and both cancels take 0.5 s.
[The design](../backlog-at-the-sender.md) has the rest, and what is done for clients of 0.7.0.

**Tests.** `LongBacklogTest` in the simulator, which catches the planted `timer-resends-the-window`, and the two `SessionTest.aProbeFinds...`.
