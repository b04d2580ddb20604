# Refused Logons made a FIX engine skip fills

**Found** by a model tester that had not written the code, with stock QuickFIX (C++).

**How it showed.** The engine had a mistyped secret for 6 s. With the right one it logged on, was in sequence, and got 6 of its 10 fills.

**Cause.** A refusal is a Logout numbered 1, outside the session. QuickFIX counts every Logout that has the session's CompIDs, whatever its number, so it
expected a later number than the venue's next, and never asked for those between.

**Fix.** If the Logon's number is above 1, and a later try could succeed, the Logout comes from `KESTREL-REFUSED`. An engine disconnects without counting it.

**Not taken.** Skipping as many of the venue's numbers as the client's Logon had skipped would save reports that have no number yet. It cannot save one that was sent
and lost before the refusals: nothing tells the venue how many the engine counted. Closing in silence, as FIX's test cases suggest, gives no reason to anyone.

**Cost.** A stock engine passes such a Logout to its message log, and no longer to the application.

**Test.** `FixResumeTest.aRefusalThatAnEngineCouldCountComesFromOutsideTheSession`.
