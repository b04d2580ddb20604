# A logon that was given up took the session from the live connection

**How it showed.** In both [runs with 100,000 connections](../where-the-time-goes.md#100000-connections), one of `bench`'s WebSockets was closed with `session_taken`, although each has a name of its own.

**Cause.** A session went to the logon that reached funds last, which need not be the one that the client sent last. A client that gave up on a slow gateway and moved to another was displaced when the first got round to it.
On real processes that happened if the slow gateway had not heard the hang-up. The two runs kept no trace, so that this was their cause is likely and not shown.

**Fix for WebSockets.** A logon has three steps. The gateway asks each funds partition for a *rank*, which displaces nobody. It answers the upgrade, with a ping. It attaches with that rank once the client has sent any frame but a close.
A client that has given up sends none. One that gives up after its pong logs on again later, and so gets a higher rank. Ranks come from the partition's stamps, so no gateway's clock matters. A leader of 0.6.0 gives none, and the logon is then as it was.

**Fix for FIX.** The sequence number already refused a late Logon, unless that had `ResetSeqNumFlag`. The session store now has the `SendingTime` of the last reset, and an earlier reset is refused as `stale`.
The first try refused every earlier Logon, and `FixCopiesTest` showed that it locked out an engine whose clock had been set back.

The Java client numbers its own attaches, and HTTP has no named sessions, so neither had the bug.

| Not chosen | Why |
|---|---|
| The client numbers its logons | Every existing client would keep the bug |
| The ping alone | The gateway can stall after the pong, and attach after the client has moved |
| The ping, and a rank from the gateway's clock | With a clock that is ahead, orders that were sent before `ready` could take effect after a later connection's `ready` |

**Cost.** A named WebSocket's logon takes one more round trip to funds, and one to the client. A client that neither reads nor sends does not get the session until it does.
A FIX standby whose clock is behind its primary's cannot reset the session until its clock has passed the last reset.

**What is left.** A FIX Logon without a reset that arrives after a later one with a reset still takes the session, and the engine logs on again. Two WebSocket logons can get the same rank while the session's epoch is ahead of the venue's time, as a gateway of 0.6.0 with a wrong clock can leave it.

**Tests:** `AbandonedLogonTest`, `SessionTest.askingForARankDisplacesNobodyAndALaterRankWins`, and `aLogonThatArrivesAfterItWasGivenUp...` in `WebTradingTest` and `FixTakeoverTest`.
