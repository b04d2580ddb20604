# A FIX session was not told of a reversal after its tape had been dropped

**Found** by a model tester that had not written the code, while it tested the clients on running processes.

**How it showed.** An idle session was dropped for room, logged on with its daily reset, and got no trade cancel for its earlier fill.

**Cause.** A tape that had never been trimmed was taken for the session's whole life.

**Fix.** Not if the key has lost tapes, or the trade is of an earlier history. The session then gets `reversed own=unknown`.

**Test.** `FixResumeTest.aSessionIsDroppedForRoomOnlyOnceItHasConfirmedItsFillsAndStillHearsOfTheirReversal`.

**Cost.** Such a session can be told of the reversal of a trade that was not its own.
