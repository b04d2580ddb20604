# A takeover did not stop the transfers of a Java client of 0.4.0

**Found by** the model that made [the first fix](earlier-connection-acts-after-a-takeover.md), by reading.

**How it showed.** That client's transfers name no session, so one that was waiting or on its way moved money after its successor was ready.

**Cause.** Funds judged a transfer only by the session that it named.

**Fix.** The leader remembers the connections that have lost a session, or have been refused one as stale. A transfer without a session fails as `not_ready` from those, unless they have attached since.

**What is left.** A new leader learns of such a connection only from its next attach, so a transfer that is ahead of that one is taken. To refuse all transfers from connections without
a session would stop the programs that need none.

Two other faults of that client cannot be mended in the venue. Its [resent renewal](renewal-hides-a-fired-timer.md) has no token. And it sends
[a large batch](forbidden-file-is-half-applied.md) in chunks, of which the first says nothing of the accounts in the last.

**Cost.** Up to 16,384 entries in the leader's memory.

**Test.** `TakeoverTest.norDoesOneThatNamesNoSessionUntilItsConnectionHasOneAgain`.
