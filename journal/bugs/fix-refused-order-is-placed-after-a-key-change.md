# A refused FIX order was placed after the firm had changed its key

**Found by** a model tester that had not written the code, with a stock QuickFIX and no fault.

**How it showed.** An order was refused as `pair_halted`. The engine was restarted with a new key and its old numbers, and the order then rested.

**Cause.** A new key makes a new session, which asks for every message from 1. The refusal was on the old session's tape alone, and funds remembers none.

**Fix.** The tape keeps the number of the Logon with which it began. A copy from before that is treated as an old one: if funds has its receipt nothing changes, and otherwise it is `stale`.
The first form did so for every new session, and failed `FixSessionTest`, which rightly has a new session's copy placed. Now funds says whether the session may have had a predecessor:
another key for its accounts has a tape of that name, or has been revoked, which removes its tapes.
To refuse such a Logon would shut out every engine whose first tries at logging on had failed.

**Cost.** Where there may be a predecessor, an order, replace or mass cancel that an engine queued before its session's very first Logon is `stale` too, since it has the same bytes. One more number in each block of the tape.

**Test.** `FixCopiesTest.aSessionThatBeginsWithAnotherKeysNumbersActsOnNoCopyFromBefore`.
