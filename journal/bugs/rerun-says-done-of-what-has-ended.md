# A rerun said `done` of an action whose effect had ended

**Found by** a model tester, on real processes.

**How it showed.** `pair protect --reference-price 100` was killed after it took effect. The reference was set to 120, and then to 100, which said `done`. The auction opened at 120. A rerun of `key issue` said `done` of a key that had been revoked.

**Cause.** A rerun asks for the first run's decision, and then checks that the venue still has its effect. A reference price and a breaker's pause are not in the venue, and a key that could not be issued again counted as in force.

**Fix.** A rerun looks where the effect is kept (`Aftermath`): in the ledger for the last reference that an operator gave, at funds for a pause, and among the active keys.

**Failed try.** The first fix did not look, and failed every such rerun. A second model tester showed that a script which repeats a command until it succeeds then acts twice.

**Cost.** The rerun of a command with a reference price needs settlement.

**Tests.** `OperatorCommandsTest.aRerunSaysDoneUnlessAnotherReferenceOrAPauseHasFollowed` and the next.
