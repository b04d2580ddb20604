# A timer that was set behind a long answer fired 30 s late

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** A WebSocket asked for 400 orders and set `cancel_on_disconnect` with 1 s. Nothing that it sent arrived any more. It read the confirmation, and its orders stood for 30 s.

**Cause.** Since [an earlier fix](live-websocket-is-taken-for-silent.md), the limit of silence stayed at 30 s until the pong behind a long message. The timer was confirmed before that.

**Fix.** The reply waits for that pong, so a confirmed timer always has its own limit. Until then the client gets one more timeout for each 32 KiB, which is the rate that a link must have anyway.
That shortens the wait of a client that dies just after a reconnect, with orders that its last connection's timer had guarded.

**What remains.** Such a client's timer is late by that allowance, at most 30 s. A slow reader and a dead one look the same inside one frame.

**Cost.** One more round trip for such a reply. A client that never answers pings does not get it.

**Tests.** `WebTradingTest.aTimerIsConfirmedOnlyOnceTheLongAnswersBeforeItHaveBeenRead`, and the one after it.
