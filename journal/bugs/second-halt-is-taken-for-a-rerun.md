# While the standby was away, a pair could not be halted a second time

**Found by** a model tester, who tried the fix that makes operators' actions wait for the standby.

**How it showed.** A halt, an opening and another halt each timed out. The first two took effect, and the pair stayed open.

**Cause.** With no answer, the first halt stayed in `pending/`, so the second was sent under its id. Only a freeze was known to act anew beside its opposite.

**Fix.** An action is new if a later unfinished one changes the same setting. Openings and unfreezes stay reruns, so that a script which repeats one cannot lift a later halt.

**Cost.** A second opening [did nothing](pair-could-not-be-opened-again.md) until the standby was back or detached.

**Test.** The second case of `PendingActionTest`.
