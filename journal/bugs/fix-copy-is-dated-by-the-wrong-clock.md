# An old FIX copy was placed as a new order

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A Logon waited 30 s at a paused gateway, and a copy that was 75 s old traded a second time. A gateway whose clock was 100 s ahead placed a copy of two minutes, and one that was behind called a fresh copy `stale`.

**Cause.** The copy's deadline was in the gateway's time, corrected by the Logon's apparent skew, which included its wait.

**Fix.** Funds tells the venue's time as the tape is opened. A copy from before the Logon cannot have been sent before the Logon's reply, so it is dated back from that reply by its own age (`RetryClock`).

**Tests.** `FixCopiesTest.aLogonThatWaitedAtItsGatewayMakesNoCopyYounger`, `aWrongClockOfTheGatewayDoesNotDateACopy` and `norDoesOneOfTheClient`.

**Cost.** The answer to opening a tape has the venue's time, which changes that message between processes.
