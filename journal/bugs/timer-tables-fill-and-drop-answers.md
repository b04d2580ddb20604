# Many timers shut out other keys' timers, and their copies' answers

Found by a model that read the limits, and staged in a test of the funds machine.

**How it showed.** After 64 keys had started all their timers, no other key could start one. And with [remembered answers](renewal-hides-a-fired-timer.md) at their limit, for one key or for all, a new one was silently not kept,
so a resent renewal would again have said that a fired timer was running.

**Cause.** Both tables had a limit for each key and one for all, and nothing between. An answer was treated as something that may be left out.

**Fix.** The last sixteenth of each is only for keys with under 64 rows. A start whose answer cannot be kept is refused as `at_capacity`. A stop's is always kept.

A model tester then filled the answers from one key, by starting timers with no token and stopping them with one. Every start now needs the room, and a key with few answers always has it.

**Cost.** A key that has started timers under 8,192 different names or accounts in 2 minutes can start none under a further one until those have aged.

**Tests.** `TimerAnswerTest.aStartWhoseAnswerCannotBeKeptIsRefused` and `manyKeysTogetherLeaveATimerAndItsAnswerToOneThatHasNone`.
