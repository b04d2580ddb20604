# While the standby was away, a pair could not be opened a second time

**Found by** a model tester, on real processes.

**How it showed.** A pair was opened between two runs of `venue halt`. Every later opening timed out, and changed nothing.

**Cause.** The first opening got no answer, so each later one was its rerun. A rerun was given up only beside another unanswered command, and neither a venue's halt nor a breaker's pause is one.

**Fix.** With a standby attached, a rerun sends its action and waits 2 s. If no answer comes and the action does not hold, it says so and forgets it. The run after that is a new command, as it is when the standby answers.

**Test.** `StandbyAwayTest.aPairCanBeOpenedAgainAfterAVenueHaltWhileTheStandbyIsAway`.
