# Restarting the standby stopped the live site

**Found by** a model tester, on real processes.

**How it showed.** With the witness away, a rolling `restart` of the standby succeeded, and the live site then refused orders.

**Cause.** A member that has restarted grants no lease until it has read the witness.

**Fix.** `restart` and `ready-to-stop` refuse. Letting it grant on both other members' word was not chosen, since a word that was delayed could hide a promotion.

**Test.** `StandbyAwayTest.commandsThatWouldDoHarmAreRefusedBeforeTheyChangeAnything`.
