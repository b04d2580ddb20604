# An archive that was away never learnt of the standby

**Found by** reading, and staged in the simulator.

**How it showed.** A standby was made and attached while the live site's archive was away. A backup from before it would then open beside it, even once it was promoted.

**Cause.** The note in `standbys/` was written after the standby was logged, if at all.

**Fix.** The leader writes one first, and refuses `standby init` if it cannot.

**Test.** `StandbyFitnessTest.noStandbyIsTakenOnThatTheArchiveDoesNotKnowOf`.
