# A FIX session was dropped with a fill that it had not received

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A session's last order was filled as its link failed. Its key then used 4,100 other sessions, and it came back to `session_expired`.

**Cause.** A session with no open order counted as out of use, whatever it had confirmed.

**Fix.** It must also have confirmed every report. An engine that logs out, and hangs up on the reply, has done so; without that, most short sessions would hold their room for a day.

**Cost.** Such a connection may stay open 200 ms longer. A key whose sessions end without a Logout, and with reports unconfirmed, can have only 4,096 of those in a day.

**Test.** `FixResumeTest.aSessionIsDroppedForRoomOnlyOnceItHasConfirmedItsFillsAndStillHearsOfTheirReversal`.
