# Timers fired for the connected sessions of a busy key

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** With no fault, half of a key's 200 FIX sessions lost their orders as `disconnect`.

**Cause.** A key that wanted too many copies of its events had its further connections closed, and let back in slowly. Those connections also carry the renewals.

**Fix.** Only the subscription is set aside, before the entry that it could not afford, and it catches up in its turn. The connection stays.

**Test.** `ApiTest.aKeyWhoseConnectionsAllFollowABusyAccountHasTheSurplusWaitAndLosesNoConnectionOrEvent`, which replaces the one that required the closing.

**Cost.** The surplus connections stay open, and get their events late.
