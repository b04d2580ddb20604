# FIX clients could run a gateway out of memory

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A client that had stopped reading logged out and went on writing, and all of it was kept. And 250 Logons that would be refused each loaded 32 MiB.

**Cause.** Reading was paused only by a session that read, and a close waited for ever for its last write. A tape counted against the budget only once its session was open.

**Fix.** A connection pauses itself whenever 128 KiB wait, drops its input once the session is over, and closes after 5 s. Logons take turns to copy tapes, in room of their own.

**Tests.** `FixConnectionTest`, and `SessionQuotasTest.logonsTakeTurnsToCopyLargeSessionStoresAndCostNoSessionItsPlace`.
