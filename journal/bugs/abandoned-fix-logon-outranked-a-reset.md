# A FIX Logon that was given up displaced a later reset

**Found by** a model tester, on real processes. It had been suspected from reading.

**How it showed.** A paused gateway held a Logon that went on with the session's numbers. The engine gave it up and reset the session elsewhere. The gateway woke, and closed the live connection.

**Cause.** Two resets were ordered by `SendingTime`, and everything else by `MsgSeqNum`. But numbers say nothing across a reset: one of the old sequence is high enough for the new. The reverse held too, since a reset that was given up beat any later Logon that was none.

**Fix.** Two Logons are ordered by time if either is a reset. One that is no reset is refused only if its number also fits the sequence that the reset ended, which the store notes.
The first try went by time alone, and `FixCopiesTest` showed that it locked out an engine whose clock had stepped back. For the reverse case the store notes the time of each Logon, from `upgrade finalize` on.

**Not taken.** Ordering all Logons by time: the usual failover, to a standby engine with the same numbers, would then depend on two clocks. Refusing only numbers that are far too high: an abandoned Logon's may be 2.

**Cost.** A reset by an engine whose clock is behind that of the last Logon's is refused as `stale`, for as long as the clocks differ. Before, only the last reset's clock counted.

**Test.** `FixTakeoverTest.norDoesOneOfWhichOnlyItOrTheLaterOneResets`, with the planted bug `only-resets-are-ordered-by-time`.
