# A Java mass cancel had no `lastResult`

**Found by** a model tester that had not written the code.

**How it showed.** One of its reports had `firstResult`, and none `lastResult`, so a program that waits for that never saw it end.

**Cause.** The library makes up a mass cancel's own `done`, apart from the shards' events that get the mark.

**Fix.** That `done` has it.

**Test.** `SessionTest.aMassCancelsOwnDoneIsItsLastResult`.
