# A FIX Logon with too many moduli cut off the session

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** It got no Logout, and the connection that had the session was closed.

**Cause.** Only the gateway checked the number of moduli, after the tape had been taken over.

**Fix.** The Logon is checked as it is read.

**Test.** `FixTakeoverTest.aLogonWithAccountsThatNoGatewayServesIsRefused`.

**Cost.** None known.
