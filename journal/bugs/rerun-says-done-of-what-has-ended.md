# A rerun said `done` of an action whose effect had ended

**Found by** a model tester, on real processes.

**How it showed.** `pair protect --reference-price 100` was killed after it took effect. The reference was set to 120, and then to 100, which said `done`. The auction opened at 120. A rerun of `key issue` said `done` of a key that had been revoked.

**Cause.** A rerun asks for the first run's decision, and then checks that the venue still has its effect. A reference price and a breaker's pause are not in the venue, and a key that could not be issued again counted as in force.

**Fix.** A rerun says `done` only of what it can show (`Aftermath`). For a reference price, or the opening of a pair with a breaker, it says what may have happened since, and fails. The next run acts anew.

**Not chosen.** Acting anew at once, which would break the promise that a rerun acts only once.

**Cost.** Those two reruns fail even if nothing has changed.

**Tests.** `OperatorCommandsTest.aRerunDoesNotSayDoneOfWhatOnlyTheShardKnows` and the next.
