# Timed-out commands that were repeated in their order acted twice

**Found by** a model tester, who tried the fix for [a second halt](second-halt-is-taken-for-a-rerun.md). That fix caused it.

**How it showed.** With the standby away, `pair state B post-only` and `pair state B halted` both took effect and timed out. Repeated in that order, as the manual says,
the first acted again and lifted the halt. The second then said "changed since". A freeze and an unfreeze went the same way.

**Cause.** The command guessed that a run was new if another change of the same setting was pending. But "halt, open, halt" and "halt, open, and repeat both" look the same.

**Fix.** No guess: a command with a pending file is always a rerun. While the standby is away it can get no decision, so beside another pending change of the same setting it
first looks at the venue. If it does not hold, the run fails at once and says so, as any rerun does whose action has been undone. The next run is new.

**A first try** looked only for halts and freezes. Another model tester showed that a pair could then not be made cancel-only a second time.

**Cost.** Going back to an earlier setting in that state takes two runs.

**Test.** `OperatorCommandsTest.unansweredCommandsThatAreRepeatedInTheirOrderActOnce` and `aPairCanBeHaltedAgainWhileItsOpeningIsUnanswered`. Both fail without the fix. `PendingActionTest` had expected the guess.

**Still open.** A change that leaves no pending file, such as `venue halt` or a breaker's trip, is not looked for. The rerun then waits for the standby.
