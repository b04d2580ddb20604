# A FIX session cancelled the orders of an account that it had given up

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A session reset with other accounts. At each disconnect it still cancelled all the orders of its old one, which another firm now had.

**Cause.** Every account that had ever had a timer was armed again at each Logon.

**Fix.** A Logon stops the timers of accounts that are not among its own, and forgets them.

**Test.** `FixCopiesTest.aSessionStopsTheTimersOfAccountsThatItGivesUp`.

**Cost.** None known.
